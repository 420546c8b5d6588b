# A mistyped withdrawal address was paid as text

Status: current.

In an independent, model-run test, the trading page paid to the ASCII bytes of an address without `0x`, of one that began with the letter O, and of the owner's key
as `keygen` prints it. `parseDestination` took whatever lacked `0x` for text, and ccxt's `withdraw` uses it too. The command has two options, and
Python's and TypeScript's actions take only bytes, so they were right.

No pattern tells a mistyped address from text, so the caller now states the format: `0x` or `text:` for `parseDestination`, and a list on the page, whose default is hexadecimal.
The page shows the decoded destination for review, and keeps the dialog open for the outcome. The cost: a program that passes text must add the prefix.

Tests: `destination.test.js`, and `test_withdrawal_is_reviewed_and_never_guessed_to_be_text`.
