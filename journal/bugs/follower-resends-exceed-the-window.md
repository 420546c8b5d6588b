# A follower's resends exceeded the admission window, and were reordered

Status: open. Found by the independent, model-run test that checks clients' records.

## How it showed

With 10,000 to 14,000 orders/s through a follower and three outages of 1.2 s in a row, 2 of 10 trials executed an order after its connection's later cancel-all, or the reverse. The test used no session nonces, with which the chain rejects such an order.

## Cause

The window is small after an outage. The new upstream refused up to 55,000 resends in one run as `overloaded`, and admitted later requests. The former upstream's copies then executed.

## Attempts

Four validators and a follower shared 3 to 5 cores, at 14,000 orders/s.

| Change | Trials with a reordering, in two runs |
|---|---|
| Resends get the cancels' share of the window | 2 and 2 of 10 |
| Resends ignore the window for 250 ms | 0 of 10, and 3 of 10 on nearly saturated cores. A faulty follower could also bypass the window at will |

Neither was kept. Refusing the signer's later requests until the resend expires was not built, because it would block cancels for up to 60 s.

## Tests

`AdmissionWindowTest.ResentCancelDoesNotOvertakeAResentOrderInAFullWindow` is expected to fail.
