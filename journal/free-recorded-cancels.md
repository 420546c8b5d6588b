# Empty accounts filled the table of recorded cancels

Status: current.

The independent, model-run exchange test filled the table for $0, after which another trader's order rested behind its rejected cancel. Each
account had 16 records without capital, and the first quarter of the accounts are free: 32 million records for a table of 25 million.

In rules version 4 the 16 records are free only while the table is less than a quarter full. Beyond that, each new record needs $1, and a
debit must leave it. Removing the free records altogether would have delayed the last withdrawal of any account with a recent cancel.

Filling the table now takes about $18 million at a time. An account can still trade its equity away to an accomplice while its records
last, at about 0.5% in fees for each reuse.

`CancelBarrierTest.AccountsWithoutCapitalFillOnlyAQuarterOfTheRecordedCancels` fails without the fix. The fix costs one comparison.
