# The trading page misreported outcomes, and signed with keys that were given up

Status: current.

An independent, model-run test in Chromium found these. `test_trading_page_outcomes.py` has them, and `test_trading_page_forms.py` those at 390 px.

| Symptom | Cause | Fix |
|---|---|---|
| "Outcome unknown" stayed for an order that filled | The client stops after `outcomeTimeoutMs` | The page reads the account's stream from before the request, and searches those blocks' receipts for its ids. Once the stream passes the request's last possible expiry, it had no effect |
| A cancel with a revoked key waited 70 s, and executed after a new authorization | Only orders checked the key, and cancels are retried | Every request passes `Signer`, whose client exists only while the key is authorized |
| A close of nothing was green | Only a rejection counted as a failure | "Not filled" and "partly filled" |
| So was a stop-loss that closed nothing (`page_shows_unfilled_stop_loss_in_green`) | The first fix classified only requests | A firing is classified by its own events, and names its new trigger price |
| A refusal was off a phone's screen | It appeared in the order form | The dialog shows a withdrawal's outcome, and a fixed bar any other |
| A second tab traded after *Disconnect* | It read the storage once | It compares the storage before each request, and reloads on a change |

An unlimited `outcomeTimeoutMs` would be simpler, but with the page's default of one node the client never gets the f + 1 reports that prove an expiry. The stream needs only one.
The client renews a cancel after it has reported an unknown outcome, under ids that the error did not list, so the search would have denied a cancel that executed. The error's list now grows
(`session.test.js`). The cost: "no effect" for a cancel takes `max_request_lifetime_ms`, and the search downloads each block with events of the account.
