# The session table could be filled without capital

Status: current.

## Problem

The manual admitted it, and `SessionTest` showed it: emptied accounts filled the table, and every other account was then limited to two sessions.

## Cause

A record cost 8 actions, but a new account has 114 without any equity, and a request that cancels an order paid nothing.

## Fix

In rules version 6, an account with `n` >= 2 records gets one in the table's last quarter only with 256 + 8 * `n` available actions. An account without equity never has more than 256.
Each record thus needs at least $0.96 of equity, and the quarter $4 million.

| Option | Verdict |
|---|---|
| $1 of equity for each record | A transfer reuses the same dollars in the next block |
| Hold that dollar like an order's | The count of records is not provable, so clients could not compute the withdrawable amount |
| A higher cost | Free requests bypass it, and the overdraft pays it |
| Saved allowance | Chosen. It takes capital and time, or a deposit, and no transfer moves it |

## Tests and cost

`SessionTest.EmptyAccountsLeaveAQuarterOfTheTableToFundedOnes` replaces the test that asserted the bug.

Under such an attack, an account with under $30 or an empty allowance is limited to two sessions from three quarters of the table on, instead of from all of it.
