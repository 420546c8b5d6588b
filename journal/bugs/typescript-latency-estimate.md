# TypeScript's latency estimate never converged

Found by a test of real processes, `latency_estimate_never_converges`.

**Symptom.** With commits that take 1.4 s, every request timed out and moved the client to another endpoint.

**Cause.** The sample ran from the latest resend, although the first copy gave the result. It thus stayed below the timeout that it should have raised.

**Fix.** It runs from the version's first send, or from the first after every holder has declined it. It is capped at `failoverTimeoutMs`, so that an outage does not disable the estimate. The last 10 requests now take 10 copies.

**Test.** `sender.test.js`.

**Cost.** The result that follows a real failover raises the timeout for the next few requests, at most to `failoverTimeoutMs`.
