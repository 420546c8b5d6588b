# A mistyped recipient lost the transfer

One wrong digit in `furrow order transfer` created an account that no key controls, and lost $401 with exit code 0.

A check of the key alone is not enough: half of all mistyped keys are points of the curve, and a sixteenth are in the prime-order subgroup. The subgroup check would also reject keys that can sign
requests, and costs a scalar multiplication for an action that is rejected without a fee. The chain therefore applies exactly the verifier's rule, with one point addition, and only when it creates an account.
An account that another action creates, such as a subaccount, needs no such key.

The rest is caught by `transfer_to_existing_account`, which both clients send unless told to create the account. A lookup by the client would have needed a connection at signing time, and a wait inside the
ordered submission. Changing `transfer` itself would have broken programs that sign by themselves.
