# Bounding what faulty validators cost the mempool

Status: current.

## Problem

Reproductions against release 0.1.0 showed costs that nothing bounded.

| Behavior | Effect |
|---|---|
| A leader gives its last block's 512 batches to 34 honest validators | 33 honest leaders demoted; 14.5 s between order commits |
| A leader lists 4,096 batches that do not exist | Fetch requests filled the control lane for 70 s |
| An author floods useless batches | Logs grew by 1.6 TB a day |
| A block understates its batches' sizes | 1,023 MiB held |

Reading the code for others of the kind found five more. None was run against the old code.

- In a stall, each author resent 256 KiB to 99 peers every 1.2 s, or 170 Mbit/s, and a proposal could list 4,096 batches, or 14 MB of upload.
- Hash tables used a digest's first eight bytes, and a peer may name any digest in a block or a claim.
- 33 peers could each fetch 16 MiB/s, four times a 1 Gbit/s uplink.
- A 4 MiB message of empty requests decoded into 100 MB.
- Each wrongly signed relayed batch cost a signature check on the mempool's thread.

## Fetching

The old fetcher asked one or two random peers for each group of 16 digests. With 34 holders among 99, the last of 32 groups needs
about five such attempts, and every second attempt went to the faulty leader. Among a QC's signers, half are holders.

| Option | Verdict |
|---|---|
| Ask f + 1 signers for everything | One round trip, but 17 copies of a block of up to 24 MiB |
| Double the fan-out with each attempt | 512 batches need three or four round trips, however small they are |
| Derive the fan-out from a byte budget, and ask a peer that has just answered | Kept |

At a 100 ms round trip, `FetchingTest` needs one attempt for one small batch, and at most three for 512 or 4,096 small ones or 5 MB of large
ones. The first reproduction (100 simulated validators, 60 s, one seed) now demotes nobody, and its longest gap between commits is 289 ms. That run
includes the new view change, so it does not show the fetcher's own gain.

## Useless bytes

A budget for bytes that do not execute can become a weapon, because clients and other validators can make an honest author's requests
duplicates. So invalid bytes, which no honest author sends, weigh 16 times as much, executed bytes earn credit, and the base rate of 32 KiB/s is
above one validator's share of the daily load (25 kB/s). By calculation, 33 authors can then add 6 GB a day of invalid requests, or 93 GB of
duplicates plus twice what they get executed.

A leader can still invent batches. Voters cannot tell those from batches that a faulty author gave to only some validators under an honest
leader, so a leader's budget must exceed that of f authors together: 1.1 MB/s each among 100 validators, and 64 KiB/s among four. That is weak for 33 leaders. An author's signature on every batch
would settle who is at fault, at the cost of up to n signature checks before each proposal. It was not built.

## Resending

A link that stays up loses nothing, so nearly every resent byte was a duplicate. An exponential backoff would have delayed the few that
mattered. An offer of digests costs 32 bytes per batch and one more round trip.

## Details at release 0.5.0

### What a voter accepts and can serve

**A voter accepts only what can be served.**

| Accepted | Limit on serving it | Relation |
|---|---|---|
| A batch of 256 KiB | A bulk message of 4 MiB | A response holds at most 256 KiB, or one batch. |
| A block of 4,096 batches | The digests in a request, and per second | One request covers a block. |
| A block of `max_block_bytes` | One peer's share of the uplink; half of its send queue | Both are checked before a batch is added, so they can delay a fetch but never prevent it. |
| A branch of `max_uncommitted_bytes` | Twice that is fetched and executed at a time | No budget applies to a certified block. |

A request says how many responses its sender has received, so a retry gets no copy of a batch that is still in flight from that peer.

### The budget for blocks that never commit

A block that never commits is charged to its leader. The budget is four times `max_block_bytes`, at least 8 MiB, and refills by 1 KiB/s and by the size of each
block that the leader commits. A voter does not fetch, store or check an uncertified block that exceeds it. The small blocks that restore commits after a
view change are exempt, so an honest quorum commits whatever the balances. A leader that has signed two blocks at one height gets neither that exemption nor the credit.
