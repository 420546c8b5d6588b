# Journal

Each entry records one decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the
code at the time of its decision, and its figures belong to the builds that it names. [The manual](../README.md#documentation) describes
the present product. A superseded entry says at its top what has changed since.

## Consensus

| Entry | Decision | Status |
|---|---|---|
| [commit-rule](commit-rule.md) | Three-chain commits are the default, and two-chain is a genesis option. | Current |
| [consensus-design](consensus-design.md) | Votes sign the demotions, and a durable reservation replaces the proposal's fsync. | Partly superseded by [view-change](view-change.md) and [short-hops](short-hops.md) |
| [view-change](view-change.md) | A suspicion precedes the binding timeout, and a term has one timer reserve. | Partly superseded by [overdue-batches](overdue-batches.md) |
| [view-timer-growth](view-timer-growth.md) | A grown view timeout decayed every 16 commits. | Superseded by [view-change](view-change.md) |
| [responsive-rounds](responsive-rounds.md) | A leader proposes as soon as requests wait. | Partly superseded by [hand-over](hand-over.md) and [short-hops](short-hops.md) |
| [hand-over](hand-over.md) | A slow leader names a successor for the rest of its term. | Partly superseded by [hand-over-before-a-term](hand-over-before-a-term.md) |
| [hand-over-before-a-term](hand-over-before-a-term.md) | A slow leader, or a quorum for an absent one, signs its next term over. | Current |
| [short-hops](short-hops.md) | Blocks are 5 ms apart and relays forward before verifying, but a vote still waits for its fsync. | Partly superseded by [traced-latency](traced-latency.md) and [hand-over-before-a-term](hand-over-before-a-term.md) |
| [traced-latency](traced-latency.md) | What traces of 100 validators show; consensus runs on the network's thread, and relays have uneven shares. | Current |
| [silent-leaders](silent-leaders.md) | A leader whose votes nobody sees is suspected at once. | Current |
| [failed-terms](failed-terms.md) | No validator leads adjacent terms, and a restarted one usually abstains for one term. | Current |
| [clock-steps](clock-steps.md) | A validator ignores a forward step of its system clock. | Current |

## Mempool

| Entry | Decision | Status |
|---|---|---|
| [request-routes](request-routes.md) | Requests travel inline at moderate load, and in broadcast batches above it. | Partly superseded by [admission-window](admission-window.md) and [overdue-batches](overdue-batches.md) |
| [batch-timing](batch-timing.md) | Batches are sealed just in time, and popular validators use relays. | Partly superseded by [request-routes](request-routes.md) and [admission-window](admission-window.md) |
| [admission-window](admission-window.md) | The admission window is the peak commit rate times a target delay. | Partly superseded by [overload-detection](overload-detection.md) |
| [overload-detection](overload-detection.md) | The window narrows only while clients offer more than commits, and slow rounds get one batch per author. | Current |
| [admission-control](admission-control.md) | The admission window followed the capacity that validators reported. | Superseded by [admission-window](admission-window.md) |
| [capacity-tail](capacity-tail.md) | Hints start earlier, and a slow validator sent its clients elsewhere. | Partly superseded by [admission-window](admission-window.md), [lagging-nodes](lagging-nodes.md) and [block-order](block-order.md) |
| [overdue-batches](overdue-batches.md) | Voters refuse a block that omits a batch which a quorum reports as overdue. | Current |
| [shared-signature-checks](shared-signature-checks.md) | Under load, f + 1 peers' claims replace a validator's own signature checks. | Current |
| [flooding-validators](flooding-validators.md) | Each peer's messages are limited, and an author is deferred only after fetches under more than f leaders. | Current |
| [mempool-cost-bounds](mempool-cost-bounds.md) | Every cost that a peer can cause has a budget. | Current |

## Exchange

| Entry | Decision | Status |
|---|---|---|
| [stepped-marks](stepped-marks.md) | Mark prices move in steps with liquidations between them, so no equity becomes negative. | Partly superseded by [oracle-disputes](oracle-disputes.md) and [hedge-liquidation](hedge-liquidation.md) |
| [oracle-disputes](oracle-disputes.md) | The first report of a gap pauses its market until a majority answers it. | Current |
| [hedge-liquidation](hedge-liquidation.md) | Winning positions are liquidated first, and at the oracle price. | Current |
| [liquidation-cost](liquidation-cost.md) | A pass prefetches its liquidations together, and cached valuations outlast a crash. | Current |
| [pairs-before-a-gap](pairs-before-a-gap.md) | A colluding pair's gain from a price gap stays a documented limit. | Partly superseded by [oracle-disputes](oracle-disputes.md) |
| [solvent-exchange](solvent-exchange.md) | Margin is checked at each fill, and shared resources need capital. | Partly superseded by [stepped-marks](stepped-marks.md) |
| [margin-and-liquidation](margin-and-liquidation.md) | An account's valuation is cached, and the drift of prices bounds its error. | Partly superseded by [solvent-exchange](solvent-exchange.md) and [stepped-marks](stepped-marks.md) |
| [exchange-data-structures](exchange-data-structures.md) | Indexes are derived tables, and lookups are prefetched in batches. | Partly superseded by [stepped-marks](stepped-marks.md) |
| [block-order](block-order.md) | Cancels and passive orders execute before takers. | Current |
| [rules-upgrade](rules-upgrade.md) | Each block names its rules version, so consensus decides where the rules switch. | Partly superseded by [second-rules-upgrade](second-rules-upgrade.md) |
| [second-rules-upgrade](second-rules-upgrade.md) | Released rules versions share the current containers. | Current |

## Execution and cryptography

| Entry | Decision | Status |
|---|---|---|
| [state-design](state-design.md) | The hashed state is copy-on-write pages of 256 bytes, and indexes have an undo log. | Partly superseded by [executor-speed](executor-speed.md) and [parallel-execution](parallel-execution.md) |
| [state-hash-per-block](state-hash-per-block.md) | Every height has a Merkle root of the whole state. | Current |
| [executor-speed](executor-speed.md) | Tree searches start from hints, and a restore builds its indexes bottom-up. | Partly superseded by [parallel-execution](parallel-execution.md) and [stepped-marks](stepped-marks.md) |
| [parallel-execution](parallel-execution.md) | The rules run on one thread, with lookups ahead of them and index updates behind. | Partly superseded by [execution-capacity](execution-capacity.md) and [deferred-lookups](deferred-lookups.md) |
| [execution-capacity](execution-capacity.md) | Small gains were kept; a million orders a second needs rules that run in parallel. | Partly superseded by [deferred-lookups](deferred-lookups.md) and [sharded-rules](sharded-rules.md) |
| [deferred-lookups](deferred-lookups.md) | Each client order id is looked up once and recorded cancels follow the rules; matching stays serial. | Current |
| [sharded-rules](sharded-rules.md) | Rules sharded by account and market were built, were no faster, and were removed. | Current |
| [cost-per-order](cost-per-order.md) | Where an order's processor time goes outside the rules, and what lowered it. | Current |
| [ed25519-kernel](ed25519-kernel.md) | A vector kernel verifies signatures with cached comb tables. | Partly superseded by [batch-verification](batch-verification.md) |
| [batch-verification](batch-verification.md) | Requests follow the cofactored rule, so that they can be verified in batches. | Current |
| [sha256](sha256.md) | Short messages are hashed 16 at a time, or two without AVX-512. | Current |

## Storage and sync

| Entry | Decision | Status |
|---|---|---|
| [log-writes](log-writes.md) | The log starts its write-back early, and overwrites spare files while it is slow. | Partly superseded by [disk-writes](disk-writes.md) |
| [log-compaction](log-compaction.md) | Sealed segments are rewritten as archives in the background. | Partly superseded by [disk-writes](disk-writes.md) |
| [disk-writes](disk-writes.md) | Archives store columns, segments are recycled, and snapshots are compressed. | Partly superseded by [write-accounting](write-accounting.md), [snapshot-deltas](snapshot-deltas.md) and [catalog-views](catalog-views.md) |
| [write-accounting](write-accounting.md) | A commit refers to records that the log already holds, and what is kept is still written twice. | Current |
| [snapshot-deltas](snapshot-deltas.md) | The changed bytes of the state are stored every 5 s. | Current |
| [catalog-views](catalog-views.md) | Readers take immutable views of the catalog. | Current |
| [sync](sync.md) | Every response is verified on arrival, and peers serve snapshots from memory. | Partly superseded by [snapshot-deltas](snapshot-deltas.md) |
| [history-index](history-index.md) | Sorted runs of fingerprints name the blocks that a query must read. | Current |

## Node and gateway

| Entry | Decision | Status |
|---|---|---|
| [peer-network](peer-network.md) | Each link has two TLS connections, with receive windows and rate limits. | Current |
| [request-packing](request-packing.md) | Each connection has a dictionary of keys, so shorter requests need no chain state. | Current |
| [thread-scheduling](thread-scheduling.md) | Latency threads get a short time slice, and the others a higher nice value. | Partly superseded by [execution-capacity](execution-capacity.md) |
| [allocator](allocator.md) | The node links jemalloc. | Current |
| [metrics-library](metrics-library.md) | The node writes Prometheus's text format itself, so that it needs only glibc. | Current |
| [gateway](gateway.md) | One I/O thread owns all connections, and workers do the rest. | Partly superseded by [client-fairness](client-fairness.md), [history-index](history-index.md) and [lagging-nodes](lagging-nodes.md) |
| [gateway-cost](gateway-cost.md) | Stream filters skip events without decoding them. | Current |
| [client-fairness](client-fairness.md) | Addresses, accounts and connections get nested fair shares of a node. | Current |
| [lagging-nodes](lagging-nodes.md) | A node that is behind keeps taking requests, and gets their receipts from a peer. | Current |
| [follower-forwarding](follower-forwarding.md) | A follower forwards to one upstream, and resends in order after a failover. | Partly superseded by [lagging-nodes](lagging-nodes.md) |

## Clients

| Entry | Decision | Status |
|---|---|---|
| [python-client](python-client.md) | Only a proof or f + 1 reports end a request, and no unproven field moves a stream. | Partly superseded by [client-failover](client-failover.md) and [order-lifetime](order-lifetime.md) |
| [client-failover](client-failover.md) | An account's undecided requests fail over together and in order. | Partly superseded by [order-lifetime](order-lifetime.md) |
| [order-lifetime](order-lifetime.md) | An order expires after 3 s, and fails on a refusal instead of waiting. | Current |

## Tests and measurements

| Entry | Decision | Status |
|---|---|---|
| [simulator](simulator.md) | The production components run on one thread, over a simulated network, clock and disk. | Partly superseded by [adversary](adversary.md) and [strict-simulator-checks](strict-simulator-checks.md) |
| [adversary](adversary.md) | One adversary controls all faulty validators. | Partly superseded by [strict-simulator-checks](strict-simulator-checks.md) |
| [strict-simulator-checks](strict-simulator-checks.md) | The 5 s liveness limit runs from the heal, and exceeding it is reported. | Current |
| [checker](checker.md) | A checker that shares no code with the node judges real clusters. | Current |
| [solvency-properties](solvency-properties.md) | Colluding accounts search for a profit, without knowing the margin rules. | Partly superseded by [stepped-marks](stepped-marks.md) |
| [memory-growth](memory-growth.md) | Caches fill on demand, and cached checks expire. | Current |
| [load-generator](load-generator.md) | The generator is open-loop, keeps no state between runs, and moves its prices. | Current. [A moving market](load-generator.md#a-moving-market) replaced the static prices of the first section as the default |
| [cluster-runs](cluster-runs.md) | What 100 validators showed of each build of release 0.3.0. | Current |
| [baseline](baseline.md) | The first measurements on 100 validators. | Superseded by [responsive-rounds](responsive-rounds.md) |
| [api-baseline](api-baseline.md) | The first measurements of queries and streams. | Partly superseded by [responsive-rounds](responsive-rounds.md) and [gateway-cost](gateway-cost.md) |
| [single-machine](single-machine.md) | An oversubscribed localnet ran its signature checkers at idle priority. | Superseded by [batch-scheduling](batch-scheduling.md) |
| [batch-scheduling](batch-scheduling.md) | An oversubscribed localnet runs without thread priorities, and stays on the inline route. | Current |
