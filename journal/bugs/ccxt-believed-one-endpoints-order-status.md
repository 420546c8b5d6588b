# ccxt believed one endpoint's order status

Status: fixed. Found by the independent, model-run test `ccxt_believes_false_order_status`.

**Symptom.** One false endpoint of four made `fetchOrder` deny an open order, or report it as filled. Python and the command line said `open`.

**Cause.** `fetchLatestOrder` took the first answer, and then let one endpoint's trigger history override it.

**Fix.** An open order comes from its state proof. Any other answer needs f + 1 equal ones, as in the command line. A closed order that no endpoint confirms or contradicts has `info.isConfirmed: false`. A denial needs f + 1 endpoints, or all.
The trigger history only adds the terms of an order that the status names. The proof and the trigger order also give `reduceOnly`, `postOnly` and `triggerPrice`, which were absent.
A status that closed after the latest account proof is looked up again, because the chain can have armed it again.

The other option was a closing proof and the download of all open orders. It cannot refute the denial of a filled order, and its cost grows with the account's orders.

**Test.** "one false endpoint changes no order's status" in `ccxt-orders.test.js`.

**Cost.** A further round trip: for the proof, or to f further endpoints. If too few of the listed endpoints answer, a closed order takes up to `failoverTimeoutMs`, and a denial is `ExchangeNotAvailable`. Nodes of 0.5.0 do not report a cancelled trigger order.

**Not fixed.** An open order's `cost`, and a waiting stop-loss's earlier fills, are one endpoint's claim. A false endpoint can also serve a proof that is up to `maxProofAgeMs` old.
