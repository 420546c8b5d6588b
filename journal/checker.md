# The independent checker

Status: current.

## Problem

The node's own tests share its code and its assumptions. A second implementation had to check recorded runs of
100 validators on 34 machines: about 11 million actions, histories and disks of gigabytes, and only 64 MiB that could be
copied to one place. The machines have Python and the base system's libraries, and nothing else.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are a client's refused and expired ids compared with the chain? | Copy the ids to one machine: ten outages of 30 s at 20,000 requests/s refuse 6 million, 144 MB. Or let each load machine download the certified results. | The second. It also shows that the results are served again. |
| How are events compared? | Decode the node's events and compare objects, in the model's process. Or encode the model's events in workers and compare the Merkle root with the certified one. | The root. The node's events are decoded only to print a mismatch. |
| How are disks read? | Through `furrow inspect`, or from the documented format. | The format: a bug in the node's reader cannot hide one in its writer, and the node need not be stopped. 200 MB take under 1 s. |
| Signatures | PyNaCl and `cryptography` are not on every machine, and OpenSSL does not define validity. | `ctypes` on the system's libsodium |
| Liquidation checks | The rules visit up to 262,144 accounts per block, too slow for Python. | A lower bound on free margin from sums of cost and lots. Only accounts whose bound is negative are valued. |
| When are fault times needed? | In the history step, or only in the verdict. | The verdict. Histories are reduced to 50 ms intervals, so a wrong fault list costs no rerun. |

## Speed of the replay

The target was 2 minutes for 11 million actions. Measured on a shared machine (load average 50 to 140), with 1 million
accounts and 2 million resting orders: 3.5 million actions take 46 s. A preload action costs 6 µs in the model and an action
of the live flow 21 to 25 µs, so 11 million would take about 4 minutes there. The target is missed.

The profile is flat, and `dict.get` costs 1.6 µs per call, which suggests cache and TLB misses on 1.5 GiB of objects. The guess
that huge pages would help was wrong: with `PYTHONMALLOC=malloc` and `glibc.malloc.hugetlb=1` the same chain took 99 s
against 72 s, run side by side. Markets cannot be replayed in parallel, because accounts and ids are shared.

## Rules version 3

Three rules are expensive in Python if they are followed literally.

| Rule | Literal cost | What the model does |
|---|---|---|
| A pass visits every account with a fill after each step | A million valuations a second | Only accounts that a drift bound cannot clear are valued, and the others' budget is summed 1,024 at a time. The earlier bound from cost and lots cleared no leveraged account. |
| The allowance refills from equity | One valuation for each request | A lower bound of the equity decides whenever it refills all or nothing. |
| Deleveraging takes the last renewed position | A search for each fill | An `OrderedDict`. Reversed iteration of a plain `dict` skips all deleted entries each time. |

The solvency ledger has no access to passes. It recognizes a step as a run of price events with ascending markets, and requires every
account to have its maintenance margin before the run and no negative equity after it. Oracle prices are not in the events, so the
model asserts that no fill increases a deficit at those prices. Under earlier rules the ledger only keeps the balances, and then
repeats the conversion's write-down. It shares the valuation arithmetic with the model, and none with the node.

On a chain with 750,000 actions, 270,000 fills and 20,000 liquidations, the profile was flat, and the ledger took 18 of the main
process's 111 profiled seconds. It now has a process of its own. The machine's load average was about 100, and the gain in elapsed
time was lost in the noise. The premium scan of version 2, which visited up to 67,000 orders in each block, is gone with its rule.

On a chain with 570,000 actions, the pool's threads took 15 of the main process's 46 s of CPU time. Handing the prepared blocks over in
files gave 42, 48 and 49 s, against 52, 54 and 52 s in alternating runs. The model's own thread, at about 55 µs for each action on that loaded
machine, still bounds the step.

The model was again written from the specification. Its one mismatch was its own: the prediction for a fill-or-kill order did not
count its earlier fills against `max_open_interest`.

## What it found

The model was written from the specification without reading the C++. It agreed with the node on every event from its first
run, including liquidation and deleveraging. The only mismatch was the division of the exchange's own events into receipts,
a rule that had changed while the model was being written.

The encodings of the history file and of the disk records had no page yet, so they were taken from the declarations in
`src/tools/client` and `src/validator/storage`.

One reported violation was the checker's own error. A fault run lost the quorum again 0.85 s after a heal, for 30 s, and the
verdict charged those 30 s to the first heal. A heal that the next loss ends within 5 s, before any new commit, is now
counted separately. One that lasts 5 s without a new commit is still a violation.

A second false violation came from starting the `chain` step while the load was still draining: clients heard three heights above
the downloaded chain. The step now records its time, and the verdict rejects such input. A height that was heard before the step
began and is missing from the chain is still a violation.

One promise had no check. Any certificate with a committed header passed as a proof, so a
node that committed one block early would have passed. The `disk` step now checks heights and parent links (`commit_rule`).

A soak with 10 validators found one bug in the node. Four were paused, among them a liar. One honest validator kept its link to
that liar up for 6.5 s, probably because it was still reading the liar's rate-limited flood, and so counted a quorum of links. It
refused orders as `consensus_stalled` after 0.96 s, but accepted them again from 3 s on: the stall was recomputed from the view
timeout, which grows with the measured round trips. A stall now lasts until the next certificate.

Reading the mempool found that one lying leader could get every honest author deferred, by listing invented batches in their
names: batches are unsigned, and a fetched batch counted against its author.

## Summed book frames

On 100 validators, `complete_streams` failed at two heights of one book stream: one had no change where two were expected, and a later one had
six instead of five. The recording was lost. Pausing the recorder for 29 s at 10,000 orders/s on four local validators gave the same pattern 78,404
times. The node had sent one frame for each of the 61 books, as `docs/api.md` allows behind a backlog, and each equalled the exact sum of the certified
changes over its heights. The checker had required a frame for each block.

Comparing only sums would have missed a node that sums without cause. A sum is therefore accepted only without proofs, and after 256 KiB on that
connection. That is necessary for a backlog but does not prove one, which a client cannot observe. Reading the node's filter also showed that the checker
ignored `order_reduced` in books, which the load generator never causes. Snapshots, market streams' proofs and pending stream frames had no check at all.

## Cost per height

With blocks every 5 ms, each step opened a connection and made up to three calls between processes for each height. The proof of an archived height also
holds up to 63 later headers, all of which were hashed again for the next height. Tasks now cover 64 heights from one node over a kept connection, and
one proof serves all of its headers. Only `chain` verifies every certificate that it downloads; the other steps verify the last of each task and the hash chain.

| Step, on 6,200 heights and 340,000 requests | Before: elapsed; CPU | After |
|---|---|---|
| `history` | 14 s; 29 s | 8 s; 21 s |
| `streams` | 26 s; 45 s | 11 s; 34 s |
| `chain` | 49 s; 120 s | 30 s; 96 s |

These are single runs on a loaded machine. What remains grows with the requests: their signatures, decoding, and the model. Caching the encoders did not
speed up `disk`, a third of whose time goes to signatures. It can now read a copy, so that no fault waits for it. The verdict kept every disk's summary in memory,
and now reduces each to two arrays.

## Two soaks with violations

A 10-minute soak had no commit for 7.2 s, with a killed leader and a liar among 7 validators. Rounds took 100 to 400 ms and honest leaders timed out in a row.
An unrelated localnet on the same machine stalled in the same seconds, which points to CPU starvation; the cause was not isolated further.

An 18-minute soak reported commits from 25 s into a 30 s quorum loss. The logs of all three paused validators resume within 5 ms of one another, so a SIGCONT from
outside the run had restored the quorum. The kernel [sends one](bugs/orphaned-process-group.md) when the soak's shell exits. The fault injector now records a loss only for as long as it sees the validators stopped.

## Earlier soaks

All on loopback on a shared 32-core machine, with 250 ms blocks. None violated a promise about results, durability or signatures.

| Commit; validators; lying | Minutes; faults | Finding |
|---|---|---|
| `6344fab`; 7; 1 | 60; 259 | No violation. Memory grew by 9 MiB over the last 45 minutes; see [memory-growth.md](memory-growth.md). |
| `22536b7`; 7; 1 | 49; 294 | 1 of 97 heals took 5.7 s, after rapid restarts while 100 validators were starting on the same machine. The cause was not isolated. |
| `dd50828`; 10; 2 | 16; 135 | Orders were accepted 6.6 s after a quorum loss: the recomputed stall, above. |
| `252698d`; 10; 2 | 15; 104 | Orders were accepted 1.1 s after 1 of 21 losses. No commit for 8.9 s while the load average rose from 80 to 176. |
| `b9b5b61`; 7; 1, at 5,000 orders/s | 15 | Orders were accepted 4.1 s after 1 of 23 losses. |

The first fix of the late acceptance treated one case, not the kind. Both triggers of a refusal depended on values that a liar
controls. Its rate-limited flood keeps its link up for seconds after it is paused, and its inflated round trip lengthens both the
link's silence timeout and the view timeout, from which the stall is computed. `96948c4` ends acceptance one block interval plus
600 ms after the last certificate, which no peer can move. In the next one-hour soak the last acceptance of 65 losses came at 858 ms.
The hour at `6344fab` had missed this bug, which two quarter-hours with other seeds and shorter gaps between faults both found.

In the 8.9 s stall, certificates formed but each term expired before a three-chain. An unrelated localnet on the same machine
stalled for 8.2 s in the same seconds, which points to CPU starvation. The time bounds do not hold on a starved machine.

## The campaign on 100 validators

Two campaigns ran before release 0.1.0, with 250 ms blocks, at 20,000 orders/s on 34 eight-core machines. Neither found a violation.

| Fault | Measure | Bound | `419e93f` | `db546bb` |
|---|---|---|---|---|
| All | Requests sent; committed | | 16.5 M; 10.0 M | 5.6 M; 4.0 M |
| Leader killed, or paused for 3 s | Count; longest gap between commits | 5 s | 12; 0.7 s | 7; 0.6 s |
| The next 33 leaders killed at once | Gap between commits | 5 s | 1.1 s | 3.0 s |
| 30 s without a quorum | Partitions; one-way; healed with exactly 67 | | 10; 4; 5 | 2; 1; 1 |
| | Last order accepted | 1 s | 0.7 s | 0.7 s |
| | Largest memory growth, until 6 s after the heal | 128 MiB | 17 MiB | 12 MiB |
| | Heal to the commit of a new order | 5 s | 0.8 to 1.9 s | 0.7 and 1.3 s |
| Power loss on every machine | Disks with each block that a client had heard | 67 | 100 | 100 |
| | Process start to the commit of a new order | 5 s | 4.4 s | 4.0 s |
| Restarts after kills and the power loss | Count; slowest rejoin | 30 s | 139; 5.9 s | 137; 5.1 s |
| Old, empty and damaged disks, 9 at a time, while 24 lie | Count; slowest rejoin | 30 s | 18; 11.7 s | 9; 8.6 s |
| 33 lie, with every behavior | Duration; longest gap between commits | 5 s | 100 s; 1.2 s | 30 s; 0.9 s |
| | Most memory of an honest validator on that chain | | 935 MiB | 886 MiB |
| | Double signatures on that chain: honest; lying | 0; any | 0; 14 | 0; 6 |

A rehearsal on 10 validators, three to a four-core
machine, needed 7.3 s from the process start after a power loss to the first new commit. 4 to 6 s of it was the snapshot restore,
which was then made about twice as fast. The rehearsal's machines had half the cores, so the later 4.4 s is not that change's gain alone.

Killing the next 33 leaders stopped commits for 1.1 s in one run and 3.0 s in the other. Both skipped 33 terms; the cause of the
difference was not isolated.

On eight cores, `history` took 52 to 65 s for each shard of 2.5 million requests, and `chain` 218 s for 9.0 million actions in
6.0 million requests. The next chain's faults ran meanwhile, on other ports of the same machines.

## Details at release 0.5.0

### Cost of each step

The table gives one run of each step with 6 workers, on a shared 32-core machine with a load average of about 60. The chain had 4 validators,
6,200 heights and 370,000 actions in 340,000 requests. The times grow in proportion to the requests and the heights.

| Step | Elapsed time | CPU time |
|---|---|---|
| `history` | 8 s | 21 s |
| `streams`, with 185 streams | 11 s | 34 s |
| `chain`, whose model runs in one process | 30 s | 96 s |
| `disk`, for one directory | 6 s | 6 s |

### The injected faults

| Fault | What happens |
|---|---|
| Leader killed or paused; f killed | The others must keep committing. Then the stopped ones restart or resume. |
| Quorum lost | f + 1 are killed, or paused with their sockets open. One returns, which makes exactly a quorum. |
| All killed | The disks are read before the restart. |
| Rapid restarts | 12 random restarts, at most 300 ms apart |
| Old, empty or damaged disk | A backup is restored; the directory is deleted and the download interrupted; or bytes are overwritten and the log truncated. |
| Full disk | The validator must refuse orders below its free space threshold, and stop when a write fails. |
