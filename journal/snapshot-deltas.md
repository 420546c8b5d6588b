# Restarting without a long replay

Status: current.

## Problem

After all validators restarted, the first commit took 4.6 to 6.7 s with 2 million resting orders and 21.5 s with 20 million. The targets are 2 s and
5 s. Most of it was the replay of up to 45 s of blocks, and more frequent snapshots would have added to disk writes that already missed their target.

Unless stated otherwise, the figures are single runs of four validators at 20,000 orders/s on one 32-core virtual machine at a load average of 45 to
220. The timed processes had a raised priority. At normal priority the same restart took 6 to 10 s with or without deltas, so those runs say nothing.

## Snapshots

| Option | Verdict |
|---|---|
| Write the changed chunks | Not built. Orders are spread over the state, so most 1 MiB chunks change within seconds. |
| Write the changed pages, found by their layer numbers | Not built. It needs no pinned state, but an order changes about a fifth of a page. |
| Write the changed bytes, found by comparison with the previous snapshot, which stays pinned | Chosen. 8 s of orders took 5 MB, against 75 MB for the state. The comparison takes 0.01 cores at 2 million orders and 0.03 at 20 million. |
| Store the differences as XOR | Not built. A cancelled order would cost its old bytes, where new values cost zeros. New values also let a delta be appended to its chunk as it is. |

The pin makes the executor unlink each freed page version, and retains the changed pages. Under heavy load that is a copy of the state, so the base is
then released, and snapshots are full and 45 s apart as before.

The first version kept the rule that a full snapshot waits four times as long as the last one took. After a preload of 20 million orders no snapshot
followed for a minute, and the restart took 16 s. The wait now applies only while the load is heavy.

## The restore

`perf` of one validator with 20 million orders, in thread-seconds:

| Work | Time |
|---|---|
| The kernel clears new pages, which in this virtual machine includes the host's faults | 2.6 to 14.5, depending on the run |
| Scanning the orders for the books, and summing their levels | 2.8 |
| Sorting | 1.6 |
| The other index loads | 2.5 |
| Hashing, once to verify and once for the state tree | 1.4 |
| Decompressing and unpacking | 1.2 |

| Attempt | Result |
|---|---|
| Eight threads to restore and four to decompress, instead of four and one, and the file kept in the page cache | Kept. The chunks take 1.1 s instead of 2.7 to 4.1. The whole restore takes 4.4 to 5.7 s instead of 6.8 to 10.2. |
| One Zstandard context per thread | Kept. Creating one executes CPUID, which took 1.6% of a restart's CPU with small delta records. |
| Select each book task's orders without a branch | Reverted: 2.8 s of CPU either way. Branch misses were a wrong guess. |
| Seven book tasks instead of three | Reverted: 5.4 to 6.3 s against 5.5 to 5.7, alternating. |

What remains is the index by client order id. One thread sorts and loads it for about 4 s, most of that in page faults. Dividing it needs a table that
several threads can fill. Storing the indexes in the snapshot would multiply its size, and save none of the faults.

| Case | Before | After |
|---|---|---|
| All restart, 2 million orders | 4.2 to 10.5 s | 1.9, 2.0 and 1.9 s, with deltas alone |
| All restart, 20 million | 21.5 s | 6.7 and 7.2 s |
| Rejoining at 20 million with an empty disk | 15.2 s | 7.8 s |
| The same with an old disk | 48.5 s | 10.3 s after 25 s, and 10.1 s after 60 s |

The first column is from [sync.md](sync.md)'s build at normal priority, so it overstates the gain.

A disk that was 45 s old first took 16.4 s, because its gap was below `snapshot_sync_gap_bytes`: compaction halves the bytes by which peers estimate a gap.
Replay takes 0.2 s per second of blocks, and a download only 1 to 2 s more than reading one's own snapshot. The limit is now 64 MiB instead of 128. A
still lower one would send a whole snapshot over a slow link in place of far fewer blocks.

### On three cores

One validator with 20 million orders restarted alone on three cores of a busy machine, until it had replayed 80,000 orders. Three alternating runs each:

| Build | Chunks, s | Restored, s | Replayed, s | User CPU, s |
|---|---|---|---|---|
| Before | 1.3, 1.7, 1.4 | 3.9, 4.7, 4.6 | 4.2, 5.2, 5.1 | 7.5, 9.0, 8.8 |
| The first three changes below | 1.1, 1.1, 1.1 | 3.5, 3.3, 3.6 | 3.9, 3.7, 4.0 | 8.0, 7.4, 7.4 |
| All | 1.1, 1.1, 1.1 | 2.6, 2.7, 2.7 | 3.1, 3.1, 3.1 | 6.7, 6.8, 6.4 |

| Attempt | Result |
|---|---|
| The digests that verify a chunk become the state tree | Kept. Each page was hashed twice, for 0.7 s. The restore's last comparison of the state hash no longer reads the pages. |
| One AVX-512 instruction unpacks a cache line | Kept: 0.12 s instead of 0.53. |
| A thread for each core, and chunks sent in groups | Kept. The reader and the executor had taken turns with whole windows, on one core. |
| The orders are grouped by side once, not by each of three tasks. The longest task starts first, and the links' 640 MB are allocated beside it instead of before all. | Kept. The peak is 0.35 GiB higher until the last task ends. |
| One sort by order id, and then plain appends to the books and the accounts' lists | Reverted. The guess was that two sorts cost more than the appends' cache misses. The books then took 2.0 s on one thread, after 0.6 s for the sort, and the restore 5.1 and 5.5 s against 5.8. |

The first vote cannot come earlier in a useful way: an order commits only with its block's header, and its execution needs every index.
The limit for these 7.7 s of processor time on three cores is 2.6 s. The state's 3.4 GiB must also be cleared by the kernel. That takes 0.9 s if the virtual machine's
host has the pages mapped, and took 5.5 and 8.9 s here when it had not, which no change to the restore removes.

A start of 100 validators without a state costs each 0.3 s of processor time, 70% of it in the links' handshakes. Replaying a small block
costs 0.23 ms over all threads. The soak's `snapshot_interval_bytes` of 16 MiB allows 8,000 of those, which is 6 s for 100 validators on 32 cores. That probably explains most of its 10.8 s, and was not confirmed.

## The upgrade from 0.2.0

Deltas cannot help, because the old release wrote the snapshot. One local run took 14.9 s: 2.3 s to scan segments of up to 256 MiB, 5.4 s to restore and
replay under the old rules, 4.9 s to convert, and 2 s of view changes. The conversion added orders to the books and indexes one by one. It now loads
them in bulk, like a restore, and takes 3.1 s. With a snapshot period of 5 s set on the old release as well, the pause was 7.9 s.

## Details at release 0.5.0

### When a snapshot is written

A full snapshot starts a new file once the deltas are as large as the last full one, or number 128. It also follows a start and a restore.
A background thread writes at `snapshot_write_bytes_per_s` (32 MiB/s).

| Trigger | Rule |
|---|---|
| `snapshot_interval_bytes` (2 MiB) of batches since the last one, counting 2 KiB more per block | Checked once per `snapshot_period_s` (5 s), at a phase that depends on the validator's index |
| The same, and 80,000 actions for each second of the period | At once, and a full snapshot follows the last delta at once. A restart therefore replays 400,000 actions plus those that commit while a delta is written, or else those that commit while two snapshots are written. |
| `snapshot_interval_blocks` (100,000) blocks | The first interval is scaled by 0.5 to 1.5 according to the index |
| A snapshot was downloaded, the stored one is damaged, or an upgrade has converted the state | At once |
