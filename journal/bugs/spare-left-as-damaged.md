# A crash at a segment change left a damaged file

Status: current.

The test `crash_at_segment_change_leaves_damaged_file` showed that a healthy disk could keep up to 32 MiB for ever as `<segment>.damaged`. The spare was renamed before its header was written, and a segment without a header is never removed.

The header is now durable before the rename. A start also removes a segment of only zeros, as 0.5.0 can have left one. That alone would not suffice, because a recycled spare has old records, like a segment whose header is damaged.

`CompactionTest.CrashAtASegmentChangeLeavesNoDamagedFile` and `RecoveryTest.SegmentOfZerosIsRemoved` check it. The cost is one more fdatasync of 120 bytes on the log writer's thread for each segment that overwrites a spare.
