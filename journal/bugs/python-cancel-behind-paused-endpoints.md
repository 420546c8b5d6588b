# A Python cancel expired behind paused endpoints

Status: current.

The independent, model-run client test paused the first 16 of 49 validators, and a cancel-all expired after 20 s. The client opened further
connections in advance only after a refusal, so each paused endpoint cost a timeout, which doubled up to 3 s.

Connections now open after any failure: four at first, then `f + 1`. That alone does not help against endpoints that accept a cancel and drop it. So
an overdue cancel is also sent to four, and then to `f + 1`, further endpoints, behind its undecided predecessors to keep their order. The original
case now commits after about 1 s.

`test_cancel_commits_behind_33_faulty_endpoints` fails without the fix in both forms. During an outage, each account with a cancel sends up to `f + 1`
further copies of those requests a second.
