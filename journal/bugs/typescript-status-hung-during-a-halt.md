# TypeScript's status of a closed order hung during a halt

Status: fixed before its release. Found by the independent, model-run test `probe_halt`.

**Symptom.** While two of four validators were paused for 12 s, `fetchOrderStatus` and ccxt's `fetchOrder` of a closed order took 12 s. Python's took 0.1 s.

**Cause.** The lookup had gained a read of the latest account, which shows a new trigger order with the same id. That read lacked `allow_stalled`, so it waited for a quorum.

**Fix.** It has the parameter, as in Python, and the calls take 0.1 s. Reads that decide an action, such as the cancel of all trigger orders, still wait.

**Test.** "the status of a closed order needs no poll of a quorum during a halt" in `failover.test.js`.

**Cost.** In a partition that faulty peers disguise as a halt, the status can be as old as `maxProofAgeMs`.
