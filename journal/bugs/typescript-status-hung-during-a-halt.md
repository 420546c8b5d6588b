# TypeScript's status of a closed order hung during a halt

Status: partly fixed. Found by the independent, model-run test `probe_halt`.

**Symptom.** While two of four validators were paused for 12 s, `fetchOrderStatus` and ccxt's `fetchOrder` of a closed order took 12 s. Python's took 0.1 s.

**Cause.** The lookup had gained a read of the latest account, which shows a new trigger order with the same id. That read lacked `allow_stalled`, so it waited for a quorum.

**Fix.** It has the parameter, as in Python, and the calls take 0.1 s early in a halt. Reads that decide an action, such as the cancel of all trigger orders, still wait.

**Test.** "the status of a closed order needs no poll of a quorum during a halt" in `failover.test.js`.

**Cost.** In a partition that faulty peers disguise as a halt, the status can be as old as `maxProofAgeMs`.

**Open.** From about 2 s into a halt, the nodes refuse the unverified status itself (`status_is_unavailable_after_seconds_of_halt`). `allow_stalled` was not added there, because TypeScript has no proof with which to limit that answer's age.
