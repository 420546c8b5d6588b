# Commits during a quorum loss in one soak came from the harness

**Found by** a soak of release 0.3.0. The logs of its three paused validators resumed within 5 ms of one another, 25 s into the loss.

**Cause.** Validators that the soak restarts share its process group. When the shell that started the soak exits, that group becomes orphaned, and the kernel sends SIGHUP and SIGCONT
to it if a member is stopped. A node ignores SIGHUP, so the quorum returns. An experiment confirmed the mechanism: two restarted and paused validators stayed stopped for 3 s,
and both ran 0.5 s after the exit of their group's parent. It is no bug of the node.

**Fix.** The fault injector already ends a recorded loss when a validator is no longer stopped. The guide now says to use `setsid`.
