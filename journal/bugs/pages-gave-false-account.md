# The web pages gave a false account of unusual states

Status: current.

An independent, model-run test in Chromium found these. `test_page_conditions.py` has each.

| Symptom | Cause | Fix |
|---|---|---|
| A node whose key was replaced showed the three others as down | A missing link was taken for the peer's fault | Without any link, the others are unknown, and the page names both likely causes. The API does not tell them apart |
| A delisted market was "paused" for ever | Every status but `active` counted | It is labelled delisted, and leaves the status green |
| A position's delisting was not announced, and isolated positions were missing | The page read only the selected market and the parent account | It polls the markets' states and the isolated subaccounts, and names what it still omits |
| With a slow clock every order "expired" | Nothing compared the clock with a block from the future | A notice from 1 s on. Beyond `maxProofAgeMs` the client refuses proofs |
| A pruned block gave "no failure" after 30 s | The client retried `history_unavailable`, and any other query's success erased the recorded cause | `runHedged` ends once the endpoints confirm the gap, and a success keeps a recent failure |
| A trigger order was "no such order" | It has no order id until it fires | The lookup searches the own account's, and otherwise says so |
| A cancelled list of nodes was saved | Closing a dialog did not end its action | `Form` aborts a signal |
| After a new chain started at the same address, the notice named no usable cause | Only the start compared chain ids | A page with stale content asks for the genesis again |

The cost: a proof of all markets every 3 s while there is a position, and each second one for each isolated position and for up to 8 empty isolated subaccounts.
