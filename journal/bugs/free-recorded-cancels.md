# Empty accounts filled the table of recorded cancels

Status: current.

The independent, model-run exchange test filled the table for $0, after which another trader's order rested behind its rejected cancel. Each
account had 16 records without capital, and the first quarter of the accounts are free: 32 million records for a table of 25 million.

In rules version 4 the 16 records are free only while the table is less than a quarter full. Beyond that, each new record needs $1, and a
debit must leave it. Removing the free records altogether would have delayed the last withdrawal of any account with a recent cancel.

The independent, model-run retest then filled a table of a thousandth of the size with $5,000: each new account recorded its cancels and lost its collateral to the next one's funder
in four trades. Beyond the quarter, a fill's loss must therefore leave two thirds of the capital, and a new record needs equity as well as collateral, which an unrealized loss
leaves intact. Filling the table takes 75% of 25 million records at $0.67, or $12.5 million. The barriers for all orders have the same rule.

Removing the records of an account without capital, as for orders, would let its cancelled orders rest. Applying the rule below the quarter could keep an honest account from closing
a position for no gain. Beyond it, that can happen to an account with over 1.5 records for each dollar of its equity, until they expire.
The test is `CancelBarrierTest.TradesCannotTakeTheCapitalBehindAFullTableOfRecordedCancels`, and a fill check reads two more counters.

`CancelBarrierTest.AccountsWithoutCapitalFillOnlyAQuarterOfTheRecordedCancels` fails without the fix. The fix costs one comparison.
