# A TypeScript transfer created the account of a mistyped recipient

Status: fixed. Found by a model's review that compared the three clients.

## How it showed

A `transfer` to a key without an account created that account, so a typo lost the amount. Python and the command refuse it.

## Cause

The client signed the record as given, and only its manual named the hazard.

## Fix

As in Python, it signs `transfer_to_existing_account`, unless the recipient is a subaccount or the action is `transfer_and_create_account`.

## Tests

"a transfer creates its recipient only when told to" in `clients/typescript/test/localnet/subaccounts.test.js`.

## Cost

A program that funds new accounts by transfer must name the new action.
