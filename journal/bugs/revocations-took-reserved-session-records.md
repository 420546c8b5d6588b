# Revocations took the session records that other accounts reserve

Status: fixed in rules version 6, except for a known issue. Found by an independent, model-run test of [the revocation's records](thief-blocked-its-revocation.md).

## How it showed

With `max_accounts` 3 and `max_sessions` 4, two accounts revoked a key in 4 sessions each. The third could then open no session.

## Cause

An account could hold 6 records beyond `max_sessions`, but the table has capacity for 2.

## Fix

A revocation gets its own record only while the two of each existing account remain. A derived counter holds the records beyond those.

| Rejected | Why |
|---|---|
| A larger table | Its capacity fixes the pages of version 5 |
| Also keep the two of each unused account id | A thief that fills `max_sessions` would leave revocations next to nothing |

## Test and cost

`SessionTest.RevocationsLeaveOtherAccountsTheirReservedRecords`.

In a full table, revocations share two records for each unused account id, so fewer colluders can exhaust those on a chain near `max_accounts`. A revocation without a session needs none.
Accounts that are created while revocations hold those records can still lack their two.
