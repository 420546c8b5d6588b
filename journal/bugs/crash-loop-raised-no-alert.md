# A node that kept restarting raised no alert

**Found by** reading, in the independent, model-run operator test. A test of the rules reproduced it.

**Cause.** systemd restarts a node after 2 s, so `up` is never 0 for a minute, and each failed scrape ends the series on which the other alerts wait.

**Fix.** `FurrowRestarting` counts the resets of a counter that every connected node raises. A node without links has `FurrowHeightStalled`.

**Test.** The last case of `packaging/alerts_test.yml`.

**Cost.** Three deliberate restarts within 10 minutes raise it too.
