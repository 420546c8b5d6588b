# Six unexplained segmentation faults

Status: not reproduced.

**Found in** a kernel log during the development of release 0.3.0: six `furrow` processes within one second. Neither the build nor a core dump was kept.

**Tried.** A validator and a follower of the AddressSanitizer build were stopped 578 times under load and queries, by SIGTERM, SIGINT or SIGKILL at a random time up to 4 s after their start.
Before about 15% of the starts the data directory was removed, and before 13% the segment indexes. There was no report and no crash.

**Likely cause.** Six processes that crash together have the same input or trigger. The one known crash of that kind was in [pruning](failed-starts.md), and is fixed. An unfinished build is the other candidate.
