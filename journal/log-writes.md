# How the log is written

Status: partly superseded by [disk-writes](disk-writes.md).

Below 16 MiB/s the log now overwrites spare files, as the last section explains. Most spares are recycled segments, which that section
rejected.

## Problem

Every vote waits for an fsync of the block's batches. Two set-ups strain the disk in different ways: 100 validators on one disk at
2.5 MB/s each, and 3 validators per machine at up to 50 MB/s each on a disk that sustains about 230 MB/s. Pre-zeroed segments
were the expected answer, because an overwrite needs no file system journal commit.

## Options

A throwaway C++ program, on ext4 in a 32-core virtual machine that other work shared. Each writer thread writes one block's batches
every 250 ms, and 30 ms later writes 8 KiB more and calls `fdatasync`. The table gives p50 / p99 in ms from that scheduled time,
for two runs of 12 blocks. "Write-back" is `sync_file_range(SYNC_FILE_RANGE_WRITE)` after the early write.

| Method | 100 writers × 600 KiB | 3 writers × 11.7 MiB | CPU per MB, 3 writers |
|---|---|---|---|
| Append | 34 / 43, 43 / 57 | 36 / 44, 35 / 49 | 3.9 ms |
| Append, write-back | 11 / 25, 24 / 33 | 1.9 / 42, 3.6 / 43 | 2.0 ms |
| `fallocate`, write-back | 15 / 25, 14 / 23 | 2.2 / 42, 2.1 / 45 | 1.8 ms |
| Pre-zeroed | 29 / 33, 33 / 45 | | |
| Pre-zeroed, write-back | 5.5 / 9.2, 14 / 26 | 1.3 / 1.7, 1.5 / 2.0 | 0.4 ms |
| Append with `O_DIRECT` | 19 / 28, 24 / 33 | 1.6 / 4.1, 1.3 / 2.4 | 0.15 ms |
| Pre-zeroed with `O_DIRECT` | 15 / 22, 11 / 29 | | |

The zeroing itself is not in these figures. Early write-back is the largest single gain, with or without zeroing.

The 42 ms tail and 2 ms per MB of buffered appends looked like a case for `O_DIRECT`. But the pre-zeroed files were also already
in the page cache, so the suspect was the allocation of fresh pages and not the journal. A later series wrote in 1 MiB pieces and
evicted everything but the last 16 MiB (`POSIX_FADV_DONTNEED`), so that pages are reused. The methods alternated:

| Method | 100 writers (too little data to evict) | 3 writers, 20 blocks | CPU per MB, 3 writers |
|---|---|---|---|
| Append, write-back, eviction | 3.6 / 4.7, 3.8 / 5.2 | 2.4 / 4.9, 2.5 / 3.7, 2.4 / 5.0 | 0.47 to 0.57 ms |
| Append with `O_DIRECT` | 8.8 / 14, 4.5 / 28 | 1.1 / 2.1, 0.9 / 8.5, 0.9 / 3.3 | 0.13 to 0.19 ms |

The 100-writer figures also improved between the series, with no eviction, so part of the gain is a quieter disk. The gain of
eviction alone was not isolated.

## The choice for 250 ms blocks

Buffered appends with early write-back and eviction. They are within 2 ms of the best method and write each byte once.
Pre-zeroing would double 150 MB/s of batches to more than the disk sustains. `O_DIRECT` would save 2% of a core at 50 MB/s, but needs
aligned buffers and a cache of its own for queries and peers, and was worse with 100 writers.

`bench/storage` runs the real log writer without pauses: 1.03 GiB/s in total for 3 writers with 125 kB batches, and 0.94 GiB/s for
100 writers with 6 kB batches (one run, load average above 80). In two runs of 100 validators on that machine, `fdatasync` took 5 to
9 ms on average, and about 95% of the calls took under 25 ms. Other work starved both runs of CPU
(load average around 200, and 14% and 85% of the offered orders committed), so they are not a measurement at the daily load.

## Other decisions

- **Results have their own file.** They are about as large as the batches of 10-order requests, and an fsync of the log would flush
  them too. They are fsynced only before a snapshot makes them unrecoverable.
- **A torn tail is cut at its first hole.** The first design kept every valid record. But a power loss can keep commit k + 1 and lose
  commit k from the same unsynced write; block k is then neither committed nor offered as uncommitted, and if that happens on
  every validator the chain cannot continue. Each frame now says whether all before it was durable, which separates a torn write
  from later damage.
- **Checksums are salted.** The scan resumes byte by byte after damage, and batches hold bytes that clients choose. Without a secret
  salt, a request could contain a valid safety record.
- **Commits refer to batches in earlier segments.** Self-contained segments would have to copy up to 96 MiB of uncommitted batches at
  each change of segment. The cost is that pruning has to follow those references.
- **The stalled disk.** The first version had no limit on the commits that wait for the log writer. A validator whose disk hung kept
  executing, because the other validators kept committing, and each waiting commit retained a version of the state. Storage now
  reports its progress to consensus, which stops at 24 heights.
- **Snapshot interval.** The first default, 512 MiB, allowed over 30 s of replay after a restart of the whole cluster with 10-order
  requests. 128 MiB alone would mean a snapshot every 3 s at capacity, so the limit is checked once per 45 s, at a phase for each validator.

## One short fsync per round

With responsive rounds the fsync took 4.3 to 5.4 ms of a 13 to 15 ms round on 100 validators, and an order passes through four rounds.
The choice above was made for 250 ms blocks, where 2 ms did not matter. Measured again with three writers of 40 kB every 12 ms, the
median `fdatasync` on three of those machines was:

| Method | ms |
|---|---|
| Append | 5.7, 2.3, 2.8 |
| `fallocate` | 5.0, 2.0, 2.3 |
| Overwrite of zeroed and synced blocks | 1.9, 0.8, 1.0 |

`O_DIRECT` added nothing. So the log now overwrites zeros while it is slow enough for twice the writes, and appends above 16 MiB/s.

| Source of the zeros | Verdict |
|---|---|
| Extending the open segment ahead of the writer | Not built. Each extension puts a journal commit and the zeros into the next vote's fsync. |
| Recycling compacted segments | Not built. It would save the zeroing, but the scan would have to tell old records from a torn tail, byte by byte. |
| A spare file, written in the background | Chosen. Its size doubles from 4 MiB, so that small test networks do not take 512 MiB per node. Writes are padded to a whole page, because the kernel would otherwise read the page first. |

A round also used to take two fsyncs, one for the commit and one for the vote, and either could queue behind the other.

| Option | Verdict |
|---|---|
| Report every commit before its fsync | Not built. The result would survive, because 67 validators hold the block and its lock. But after a power loss everywhere, no node could prove it until the chain commits again. |
| Always hold the commit for the next vote | Not built. A commit that arrives just after the vote would wait a whole round. |
| Hold it for at most 1 ms, and skip its fsync if the durable safety record has its certificate | Chosen. A start rebuilds the commit record from the stored block and that certificate, so each node can still prove at once whatever it has reported. |

The certificate holds only the hash of the block's invalid-signature list, so a block with an invalid signature still needs its own
fsync. So does a commit whose parent is not yet in the log: rebuilding that one would leave a gap. A node whose execution lags by a whole
round therefore takes two fsyncs per round, as before.

## Details at release 0.5.0

### Writing

- Large batches are written when they arrive, and their write-back starts at once, so the fsync before the vote has little to do.
- Each batch is written once. Blocks refer to it by segment and offset. A commit likewise refers to its block's record and to the safety record
  that holds its certificate, if both are in its segment.
- A proposal waits for no fsync. The leader's vote or timeout in the previous term has durably reserved its whole term, and a restart
  forfeits that reservation.
- A commit is reported only once it would survive a power loss, but it can share the fsync of the round's vote. A commit that arrives
  first waits up to 1 ms for the vote. One that arrives second is reported at once if the durable safety record holds its certificate
  and its block has no invalid signature, because a restart can derive the commit from that record. Any other commit gets its own
  fsync, so a round takes one or two.
- While the log grows by less than `max_prezeroed_bytes_per_s` (16 MiB/s), it overwrites a spare file. The fsync then skips the file
  system's journal and takes about a third of the time. Spares start at about 4 MiB and double up to 32 MiB. The first few are filled
  with zeros; the later ones are compacted or pruned log segments, whose old records fail the new file's checksums. A large
  group of records is padded to the end of its page, so that the next fsync does not write that page again.
- Each log segment starts with a checkpoint: the last safety record, the uncommitted blocks, and up to 4 pieces of evidence
  against each validator.
- Only the last 16 MiB of a segment that is being written stay in the page cache. The snapshot stays whole, for a restart.
- A failed write or fsync stops the node. Linux keeps the unwritten pages readable afterwards, so a start evicts each unsealed segment
  from the page cache before it reads it.
- Behind a stalled disk, consensus stops executing and sync stops at its window, so the waiting commits take bounded memory.
