# Journal

Each entry records one decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the
code at the time of its decision, and its figures belong to the builds that it names. [The manual](../README.md#documentation) describes
the present product. A superseded entry says at its top what has changed since. A section "Details at release 0.5.0" holds constants and algorithms that the manual omits.
The builds between releases 0.4.0 and 0.5.0 that entries name by hash were squashed, so those commits and the prototypes that they held are not in the history.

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
| [rolling-upgrades](rolling-upgrades.md) | Operators sign a rules version's activation, and leaders wait for the validators' signals. | Current |
| [epochs](epochs.md) | A closing block ends an epoch, and its descendants certify it. | Current |
| [two-deadlines](two-deadlines.md) | Judging a leader by its delivery, and waiting for slow voters. | Current |
| [wide-area-rounds](wide-area-rounds.md) | On a wide-area network votes go to all and leaders propose early; longer terms gain nothing. | Current |
| [paced-proposals](paced-proposals.md) | Real TCP matches the simulator; early proposals leave just in time; what 300 and 1,000 validators need. | Current |
| [skipping-terms](skipping-terms.md) | A certificate that only moves the term skips those that the previous epoch has used. | Current |
| [late-leaders](late-leaders.md) | A quorum takes the term of a leader that answers no probe. | Current |
| [median-round](median-round.md) | Serial uploads, not relays or pacing, set the median round on one site. | Current |

## Mempool

| Entry | Decision | Status |
|---|---|---|
| [request-routes](request-routes.md) | Requests travel inline at moderate load, and in broadcast batches above it. | Partly superseded by [admission-window](admission-window.md) and [overdue-batches](overdue-batches.md) |
| [batch-timing](batch-timing.md) | Batches are sealed just in time, and popular validators use relays. | Partly superseded by [request-routes](request-routes.md) and [admission-window](admission-window.md) |
| [admission-window](admission-window.md) | The admission window is the peak commit rate times a target delay. | Partly superseded by [overload-detection](overload-detection.md) |
| [overload-detection](overload-detection.md) | The window narrows only while clients offer more than commits, and slow rounds get one batch per author. | Partly superseded by [two-admission-windows](two-admission-windows.md) |
| [admission-control](admission-control.md) | The admission window followed the capacity that validators reported. | Superseded by [admission-window](admission-window.md) |
| [capacity-tail](capacity-tail.md) | Hints start earlier, and a slow validator sent its clients elsewhere. | Partly superseded by [admission-window](admission-window.md), [lagging-nodes](lagging-nodes.md) and [block-order](block-order.md) |
| [overdue-batches](overdue-batches.md) | Voters refuse a block that omits a batch which a quorum reports as overdue. | Current |
| [shared-signature-checks](shared-signature-checks.md) | Under load, f + 1 peers' claims replace a validator's own signature checks. | Current |
| [flooding-validators](flooding-validators.md) | Each peer's messages are limited, and an author is deferred only after fetches under more than f leaders. | Current |
| [mempool-cost-bounds](mempool-cost-bounds.md) | Every cost that a peer can cause has a budget. | Current |
| [admission-by-leader-delay](admission-by-leader-delay.md) | The admission window against additive increase and multiplicative decrease. | Partly superseded by [two-admission-windows](two-admission-windows.md) |
| [latency-scenario](latency-scenario.md) | Batches on wide-area networks come from nearby peers. | Current |
| [risk-reducing-requests](risk-reducing-requests.md) | Which requests pass an overload and a nearly full disk, and how signers share the reserves. | Current |
| [two-admission-windows](two-admission-windows.md) | A shared window holds the target delay, and each validator's own window carries its load through stalls. | Current |
| [starved-routes](starved-routes.md) | Validators leave the broadcast route at once, and a starved one takes claims. | Current |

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
| [closing-orders](closing-orders.md) | Nothing but the fill check limits a close. | Current |
| [frozen-rules](frozen-rules.md) | Freezing the released rules. | Current |
| [oracle-rule](oracle-rule.md) | One clamp for the oracle price, and refunds for moves of a majority. | Current |
| [exchange-changes](exchange-changes.md) | Changes of markets and keys. | Current |
| [trigger-orders](trigger-orders.md) | Stop-loss and take-profit orders. | Current |
| [withdrawal-records](withdrawal-records.md) | Withdrawals that a bridge can pay once. | Current |
| [sessions](sessions.md) | Sessions and watermarks. | Current |
| [skippable-events](skippable-events.md) | Events that a decoder can skip, and generated decoders. | Current |
| [trade-key-loss-budget](trade-key-loss-budget.md) | A loss budget for trade keys. | Current |
| [subaccounts](subaccounts.md) | A subaccount's key contains its parent's, and a leverage limit only raises the initial margin. | Current |
| [rules-version-6](rules-version-6.md) | Versions 5 and 6 share their code, and the genesis format gives the version of epoch 0. | Current |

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
| [state-proofs](state-proofs.md) | Proofs of the state. | Current |
| [executor-pipeline](executor-pipeline.md) | Flat hashed tables, a replica, and stage threads. | Partly superseded by [page-undo-log](page-undo-log.md) |
| [page-undo-log](page-undo-log.md) | Readers see the hashed tables through an undo log. | Current |
| [flat-rules](flat-rules.md) | Flat indexes for the rules. | Current |
| [state-regressions](state-regressions.md) | Profiles of the preload, the restore, memory and capacity, and what they removed. | Current |
| [derived-state-checks](derived-state-checks.md) | Tests run with 3-bit hashes, and recompute each cached value. | Current |
| [execution-cost](execution-cost.md) | Derived tables are packed, and unchanged book sides are not copied. Pipelined prefetching and profile-guided builds gain little. | Current |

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
| [snapshot-or-blocks](snapshot-or-blocks.md) | Choosing between a snapshot and blocks. | Current |
| [last-copies](last-copies.md) | A key change waits until a quorum holds the history, and a node recomputes damaged results. | Current |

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
| [proof-serving](proof-serving.md) | Serving state proofs. | Current |
| [quorum-polls](quorum-polls.md) | One poll of a quorum replaces the staleness predicates. | Current |
| [stream-log](stream-log.md) | Subscribers pull blocks from a log. | Current |
| [many-subscribers](many-subscribers.md) | 10,000 book subscribers on one node. | Current |
| [query-timings](query-timings.md) | What each query costs on a million blocks, and in each client. | Current |
| [queue-limits](queue-limits.md) | Limits on the queues between threads. | Current |
| [history-rows](history-rows.md) | A row of a history reads a few indexed blocks, whatever its age. | Current |
| [fewer-wakeups](fewer-wakeups.md) | A thread with spare time runs short work itself instead of waking another. | Current |
| [background-work](background-work.md) | Compaction and snapshots slow down while a round's threads wait for cores, and a throttled node runs on one core. | Current |

## Clients

| Entry | Decision | Status |
|---|---|---|
| [python-client](python-client.md) | Only a proof or f + 1 reports end a request, and no unproven field moves a stream. | Partly superseded by [client-failover](client-failover.md) and [order-lifetime](order-lifetime.md) |
| [client-failover](client-failover.md) | An account's undecided requests fail over together and in order. | Partly superseded by [order-lifetime](order-lifetime.md) |
| [order-lifetime](order-lifetime.md) | An order expires after 3 s, and fails on a refusal instead of waiting. | Current |
| [client-tls](client-tls.md) | TLS for the client commands. | Current |
| [cpp-client-sessions](cpp-client-sessions.md) | Sessions in the C++ client. | Current |
| [python-sessions](python-sessions.md) | Sessions in the Python client. | Current |
| [session-resends](session-resends.md) | Gateways report skips, and a session moves only if its endpoint is worse than the others. | Partly superseded by [two-admission-windows](two-admission-windows.md) |
| [python-verified-reads](python-verified-reads.md) | The Python client verifies what it reads. | Current |
| [typescript-client](typescript-client.md) | The TypeScript client's signatures. | Current |
| [stalled-cancels](stalled-cancels.md) | Cancels of an account without allowance. | Current |
| [retired-keys](retired-keys.md) | An old proof needs a chain of headers, and an epoch id does not determine the keys. | Current |
| [cancel-rule](cancel-rule.md) | Only evidence ends a cancel, and a cancel delays only what it can affect. | Current |
| [ccxt-paging](ccxt-paging.md) | A ccxt page ends with a whole timestamp. | Current |

## Tests and measurements

| Entry | Decision | Status |
|---|---|---|
| [simulator](simulator.md) | The production components run on one thread, over a simulated network, clock and disk. | Partly superseded by [adversary](adversary.md) and [strict-simulator-checks](strict-simulator-checks.md) |
| [adversary](adversary.md) | One adversary controls all faulty validators. | Partly superseded by [strict-simulator-checks](strict-simulator-checks.md) |
| [strict-simulator-checks](strict-simulator-checks.md) | The 5 s liveness limit runs from the heal, and exceeding it is reported. | Current |
| [checker](checker.md) | A checker that shares no code with the node judges real clusters. | Current |
| [client-soak](client-soak.md) | Real clients' records under faults and epoch changes are checked against the chain. | Current |
| [solvency-properties](solvency-properties.md) | Colluding accounts search for a profit, without knowing the margin rules. | Partly superseded by [stepped-marks](stepped-marks.md) |
| [memory-growth](memory-growth.md) | Caches fill on demand, and cached checks expire. | Current |
| [load-generator](load-generator.md) | The generator is open-loop, keeps no state between runs, and moves its prices. | Current. [A moving market](load-generator.md#a-moving-market) replaced the static prices of the first section as the default |
| [cluster-runs](cluster-runs.md) | What 100 validators showed of each build of release 0.3.0. | Current |
| [cluster-runs-0.5.0](cluster-runs-0.5.0.md) | What 100 validators showed of each build of release 0.5.0. | Current |
| [performance-0.3.0](performance-0.3.0.md) | The figures of release 0.3.0, with cases that were not repeated. | Superseded |
| [vector-signer](vector-signer.md) | The load generator signs with vector instructions. | Current |
| [baseline](baseline.md) | The first measurements on 100 validators. | Superseded by [responsive-rounds](responsive-rounds.md) |
| [api-baseline](api-baseline.md) | The first measurements of queries and streams. | Partly superseded by [responsive-rounds](responsive-rounds.md) and [gateway-cost](gateway-cost.md) |
| [single-machine](single-machine.md) | An oversubscribed localnet ran its signature checkers at idle priority. | Superseded by [batch-scheduling](batch-scheduling.md) |
| [batch-scheduling](batch-scheduling.md) | An oversubscribed localnet runs without thread priorities, and stays on the inline route. | Current |
| [benchmark-client-flow](benchmark-client-flow.md) | The benchmarks send what clients send. | Current |
| [release-0.4.0-cost](release-0.4.0-cost.md) | Release 0.4.0 against 0.3.0. | Current |
| [release-0.5.0-checks](release-0.5.0-checks.md) | Old bug reproductions, chains and programs against release 0.5.0. | Current |
| [no-divergence-at-scale](no-divergence-at-scale.md) | No validator of 100 diverges at 100,000 orders/s or with 20 million resting orders. | Current |
| [release-0.6.0-checks](release-0.6.0-checks.md) | The promises of release 0.6.0 on 100 validators under faults, and its other checks. | Current |
| [time-at-full-size](time-at-full-size.md) | Where the time goes on 100 validators, before and after the changes of release 0.6.0. | Current |

## Bugs

Each entry gives a bug's finder, cause, fix, failed attempts, test and cost. Where it changes a decision above, it supersedes that entry.

| Entry | Bug |
|---|---|
| [abandoned-block-costs](bugs/abandoned-block-costs.md) | Blocks that never commit cost their leader nothing |
| [absence-during-halt](bugs/absence-during-halt.md) | No client could report an absent order during a halt |
| [age-of-a-segment](bugs/age-of-a-segment.md) | Age retention pruned the batches of a recent block |
| [archive-follower-lost-available-history](bugs/archive-follower-lost-available-history.md) | An archive follower lost heights that its upstreams still had |
| [attested-batch-overtook-its-predecessor](bugs/attested-batch-overtook-its-predecessor.md) | An attested batch was listed before its predecessor |
| [backfill-beyond-own-retention](bugs/backfill-beyond-own-retention.md) | A node backfilled the history beyond its retention, and not that within it |
| [bench-ignored-failures](bugs/bench-ignored-failures.md) | `bench` exited with 0 after failed checks |
| [blocked-log-pipe](bugs/blocked-log-pipe.md) | A full log pipe froze a node that stayed ready |
| [catch-up-assumed-short-round-trips](bugs/catch-up-assumed-short-round-trips.md) | Catch-up assumed short round trips |
| [charges-for-other-validators-acts](bugs/charges-for-other-validators-acts.md) | Honest validators were charged for faulty ones' batches |
| [checker-summed-book-frames](bugs/checker-summed-book-frames.md) | The checker allowed summed book frames for a reader that kept up |
| [clock-steps-and-restarts](bugs/clock-steps-and-restarts.md) | Validators that disagreed on block time |
| [closed-standard-descriptors](bugs/closed-standard-descriptors.md) | The log overwrote a segment |
| [command-account-mixed-heights](bugs/command-account-mixed-heights.md) | `furrow account` printed several heights as one |
| [command-failover](bugs/command-failover.md) | A cancel of `furrow order` never reached a working validator |
| [command-order-after-later-cancel](bugs/command-order-after-later-cancel.md) | An earlier command's order rested after `cancel --all` |
| [command-outage-check-delay](bugs/command-outage-check-delay.md) | The outage check delayed an order's failover |
| [command-outcomes](bugs/command-outcomes.md) | `furrow order` reported failures of requests that executed |
| [command-refusal-by-nearest-endpoint](bugs/command-refusal-by-nearest-endpoint.md) | The nearest endpoint alone refused an order |
| [command-stale-state](bugs/command-stale-state.md) | `account` and `order status` showed the state of an isolated validator |
| [command-unanswered-host-name](bugs/command-unanswered-host-name.md) | An unanswered host name delayed an order by 10 s |
| [command-unconfirmed-state](bugs/command-unconfirmed-state.md) | The commands printed one endpoint's state |
| [compaction-backlog](bugs/compaction-backlog.md) | A restart abandoned the compaction backlog |
| [compaction-deleted-repairs](bugs/compaction-deleted-repairs.md) | Compaction deleted the repair of a damaged archive |
| [compaction-dropped-unread-votes](bugs/compaction-dropped-unread-votes.md) | Compaction dropped the votes that it could not read |
| [connection-eviction](bugs/connection-eviction.md) | Closed connections delayed new clients |
| [cpp-client-response-limits](bugs/cpp-client-response-limits.md) | The C++ client could not receive a large result, and one endpoint could abort it |
| [crash-loop-raised-no-alert](bugs/crash-loop-raised-no-alert.md) | A node that kept restarting raised no alert |
| [damage-taken-for-torn-tail](bugs/damage-taken-for-torn-tail.md) | One bad bit deleted every later record |
| [default-order-id-collision](bugs/default-order-id-collision.md) | Concurrent commands drew the same client order id |
| [deferred-request-order](bugs/deferred-request-order.md) | Deferred requests left a connection's order |
| [deleted-files](bugs/deleted-files.md) | A node whose files were deleted stayed ready |
| [demotion-during-a-backlog](bugs/demotion-during-a-backlog.md) | Colluders during a backlog, and as successors |
| [dialing-by-name](bugs/dialing-by-name.md) | One peer's name or address delayed every link |
| [downloaded-state-served-before-durable](bugs/downloaded-state-served-before-durable.md) | A downloaded state was served before it was durable |
| [early-request-overtaken-on-its-connection](bugs/early-request-overtaken-on-its-connection.md) | A request with the longest lifetime was overtaken on its connection |
| [empty-websocket-fragments](bugs/empty-websocket-fragments.md) | Empty WebSocket fragments were read without a limit |
| [expired-batch-reordered-requests](bugs/expired-batch-reordered-requests.md) | An expired batch reordered the requests around it |
| [extrapolated-history-size](bugs/extrapolated-history-size.md) | After heavy load, backfill omitted history within `retention_bytes` |
| [failed-starts](bugs/failed-starts.md) | Failed starts, or a lost index file, prevented every later start |
| [failover-accepted-unanswered-requests](bugs/failover-accepted-unanswered-requests.md) | A follower's failover accepted orders after a quorum loss |
| [false-flags](bugs/false-flags.md) | `order cancel --all=false` cancelled every order |
| [false-report-worse-than-silence](bugs/false-report-worse-than-silence.md) | A false report did more harm than silence |
| [fast-clock-node-dropped-orders](bugs/fast-clock-node-dropped-orders.md) | A validator with a fast clock was ready, and let orders expire |
| [fetch-delay-demoted-honest-leaders](bugs/fetch-delay-demoted-honest-leaders.md) | The wait before a fetch demoted honest leaders |
| [finality-frame-age](bugs/finality-frame-age.md) | Finality frames hid the age of a resumed stream |
| [floods-refused-other-clients](bugs/floods-refused-other-clients.md) | A flood got a node's other clients refused |
| [follower-acceptance-without-quorum](bugs/follower-acceptance-without-quorum.md) | A follower accepted orders that its upstream refused |
| [follower-clock-step-suspended-upstreams](bugs/follower-clock-step-suspended-upstreams.md) | An undone clock step made a follower refuse every client |
| [follower-kept-upstream-with-full-disk](bugs/follower-kept-upstream-with-full-disk.md) | A follower kept an upstream that refused every cancel |
| [follower-resend-after-quorum-loss](bugs/follower-resend-after-quorum-loss.md) | A follower's resent cancel overtook an order after a short quorum loss |
| [follower-resends-exceed-the-window](bugs/follower-resends-exceed-the-window.md) | A follower's resends exceeded the admission window, and were reordered |
| [follower-resends-reordered-requests](bugs/follower-resends-reordered-requests.md) | A follower's resends executed after later requests |
| [follower-stale-forwarding-result](bugs/follower-stale-forwarding-result.md) | A follower took an earlier copy's result for that of its resend |
| [follower-stale-state](bugs/follower-stale-state.md) | A follower presented an old state as current |
| [free-recorded-cancels](bugs/free-recorded-cancels.md) | Empty accounts filled the table of recorded cancels |
| [full-disk-without-snapshot](bugs/full-disk-without-snapshot.md) | A retention limit did not recover a disk that filled before a snapshot |
| [gap-blocked-older-backfill](bugs/gap-blocked-older-backfill.md) | One gap at the peers stopped the backfill of everything older |
| [gap-exhausts-dispute-credit](bugs/gap-exhausts-dispute-credit.md) | A confirmed gap used up an honest oracle's dispute credit |
| [handshakes-exhausted-descriptors](bugs/handshakes-exhausted-descriptors.md) | Idle connections to the peer port stopped a node with a low open file limit |
| [hidden-commit-stalled-catch-up](bugs/hidden-commit-stalled-catch-up.md) | One sync answer stalled catch-up for 30 s |
| [http-header-limit](bugs/http-header-limit.md) | An endless HTTP header exhausted the memory |
| [input-aborts-gateway](bugs/input-aborts-gateway.md) | Client input reached assertions in Beast |
| [invented-watches](bugs/invented-watches.md) | Invented watches stopped the fetching of other clients' receipts |
| [isolated-validator-state](bugs/isolated-validator-state.md) | An isolated validator presented an old state as current |
| [large-messages](bugs/large-messages.md) | Large results exhausted the memory, or could not be sent |
| [late-cancel-work](bugs/late-cancel-work.md) | Late cancel-alls made a block take seconds |
| [liquidation-backlog](bugs/liquidation-backlog.md) | Small positions delayed liquidations in another market |
| [localnet-resume](bugs/localnet-resume.md) | A resumed localnet refused its own options, and discarded edits |
| [losses-that-trading-permits](bugs/losses-that-trading-permits.md) | Two losses that no trading rule prevents |
| [market-maker-cancelled-own-quotes](bugs/market-maker-cancelled-own-quotes.md) | The example market maker cancelled its new quotes |
| [market-maker-stop-during-outage](bugs/market-maker-stop-during-outage.md) | The example market maker left its quotes when it was stopped during an outage |
| [missed-alerts](bugs/missed-alerts.md) | Two alerts did not fire |
| [new-size-limit-pruned-too-much](bugs/new-size-limit-pruned-too-much.md) | A new size limit pruned results that it covers |
| [old-state-after-a-heal](bugs/old-state-after-a-heal.md) | A node served old state after a heal, or after a pause during a halt |
| [operator-input-mismatches](bugs/operator-input-mismatches.md) | A proxy URL, an upgraded genesis and extreme settings |
| [order-after-its-cancel](bugs/order-after-its-cancel.md) | An order rested after its sender's later cancel |
| [order-commit-after-outage](bugs/order-commit-after-outage.md) | An order can commit long after its lifetime |
| [order-lookup-budget](bugs/order-lookup-budget.md) | An order's status failed although the history was complete |
| [orphaned-process-group](bugs/orphaned-process-group.md) | Commits during a quorum loss in one soak came from the harness |
| [overlapping-copies-hid-damage](bugs/overlapping-copies-hid-damage.md) | A newer copy of a run's first height hid the run's damage |
| [overload-test-limits](bugs/overload-test-limits.md) | Two limits of the overload tests were not met |
| [oversized-batch-blocked-sync](bugs/oversized-batch-blocked-sync.md) | Sync could not carry everything that a chain can hold |
| [oversized-batch](bugs/oversized-batch.md) | A certified batch that nobody served |
| [packet-loss-backlog](bugs/packet-loss-backlog.md) | Ten seconds without a commit after packet loss |
| [partition-during-a-snapshot-download](bugs/partition-during-a-snapshot-download.md) | A partition during a snapshot download delayed the rejoin by a minute |
| [pinned-blocks](bugs/pinned-blocks.md) | A pin limit that only a commit freed |
| [pruned-heights-reported-as-lost](bugs/pruned-heights-reported-as-lost.md) | A restarted node reported the heights that it had pruned as lost |
| [publisher-clock-step](bugs/publisher-clock-step.md) | `publish-prices` kept a corrected clock step |
| [publisher-pause](bugs/publisher-pause.md) | `publish-prices` dated old prices from the end of its own pause |
| [python-account-stream-after-pruning](bugs/python-account-stream-after-pruning.md) | A new account's Python stream failed on a network that prunes |
| [python-cancel-behind-paused-endpoints](bugs/python-cancel-behind-paused-endpoints.md) | A Python cancel expired behind paused endpoints |
| [python-changing-state](bugs/python-changing-state.md) | Queries of changing state were slow, and unsafe for their callers |
| [python-concurrent-queries](bugs/python-concurrent-queries.md) | Concurrent Python queries all timed out |
| [python-dropped-cancel](bugs/python-dropped-cancel.md) | The Python client dropped a cancel after one refusal |
| [python-dropped-revocation](bugs/python-dropped-revocation.md) | A refused key revocation was not resent |
| [python-export-reordered-batch](bugs/python-export-reordered-batch.md) | Reading one request's id reordered a batch |
| [python-false-endpoint-hides-events](bugs/python-false-endpoint-hides-events.md) | One false endpoint hid fills, or hung a Python stream or query |
| [python-false-halt](bugs/python-false-halt.md) | The Python client inferred a halt wrongly, in both directions |
| [python-false-snapshot-height](bugs/python-false-snapshot-height.md) | A confirmed answer had one endpoint's height |
| [python-fetch-order-after-pruning](bugs/python-fetch-order-after-pruning.md) | `fetch_order` failed on a network that prunes |
| [python-history-reported-as-pruned](bugs/python-history-reported-as-pruned.md) | The Python client reported history as pruned that a validator had |
| [python-large-results](bugs/python-large-results.md) | A large receipt stopped the Python client's streams and history |
| [python-oracle-burst](bugs/python-oracle-burst.md) | The example oracle publisher left an older price on the chain |
| [python-oracle-pause](bugs/python-oracle-pause.md) | The example oracle publisher dated old prices as current after a pause |
| [python-price-stream-audits](bugs/python-price-stream-audits.md) | A false endpoint omitted status changes, prices or part of a block |
| [python-refused-request-executes](bugs/python-refused-request-executes.md) | The Python client reported requests as refused that then executed |
| [python-request-order](bugs/python-request-order.md) | The Python client's requests took effect out of order |
| [python-resent-schedule](bugs/python-resent-schedule.md) | A resent request cleared a trade key's later schedule |
| [python-revocation-behind-addition](bugs/python-revocation-behind-addition.md) | A key rotation dropped the refused revocation |
| [python-signal-and-fork-hangs](bugs/python-signal-and-fork-hangs.md) | `BlockingClient` hung in a signal handler and after a fork |
| [python-slow-link-history](bugs/python-slow-link-history.md) | The Python client could not read fill history over a slow link |
| [python-stale-queries](bugs/python-stale-queries.md) | Python queries returned an isolated validator's state, or another chain's |
| [python-stream-audits](bugs/python-stream-audits.md) | One false endpoint falsified a streamed book, or hid one market's trades |
| [python-stream-behind-paused-endpoints](bugs/python-stream-behind-paused-endpoints.md) | A Python stream waited at each paused endpoint |
| [python-stream-misses-first-trades](bugs/python-stream-misses-first-trades.md) | A Python stream from now missed the trades before its first read |
| [python-stream-replays-old-trades](bugs/python-stream-replays-old-trades.md) | A Python stream from now replayed old trades |
| [python-stream-start-faults](bugs/python-stream-start-faults.md) | A stream without a cursor missed a fill, or never started |
| [python-unconfirmed-state](bugs/python-unconfirmed-state.md) | The Python client believed one endpoint's state |
| [read-errors](bugs/read-errors.md) | A failed read prevented a start, or made compaction delete good records |
| [ready-without-history](bugs/ready-without-history.md) | A node was ready while it lacked its peers' history |
| [reference-model-coverage](bugs/reference-model-coverage.md) | The comparison with the reference model missed rules |
| [repair-dropped-downloaded-blocks](bugs/repair-dropped-downloaded-blocks.md) | The repair of an archived run dropped the downloaded blocks |
| [repeated-pruning](bugs/repeated-pruning.md) | Pruning twice removed more than pruning once |
| [replay-result-order](bugs/replay-result-order.md) | `replay` reported a reordering that the chain did not have |
| [replay-truncated-sweeps](bugs/replay-truncated-sweeps.md) | A replay lost fills to the work limit |
| [replay-undetected-work-limits](bugs/replay-undetected-work-limits.md) | `replay` omitted the fills of rows that a block's limits rejected |
| [reported-commit-had-damaged-copy](bugs/reported-commit-had-damaged-copy.md) | A node reported a commit whose only stored copy was damaged |
| [resend-refused-by-a-lagging-node](bugs/resend-refused-by-a-lagging-node.md) | A node that lacked a block refused its requests, or called them unknown |
| [resent-skipped-request-was-overtaken](bugs/resent-skipped-request-was-overtaken.md) | A resent request was overtaken by its successor |
| [results-damaged-everywhere](bugs/results-damaged-everywhere.md) | Results that are damaged everywhere were not recomputed |
| [resumed-streams](bugs/resumed-streams.md) | Resumed streams never became live |
| [rollback-damaged-index](bugs/rollback-damaged-index.md) | Release 0.3.0 accepted a newer data directory, and hid its blocks |
| [runs-of-stalling-leaders](bugs/runs-of-stalling-leaders.md) | Three stalling leaders in a row |
| [scrub-rate-below-setting](bugs/scrub-rate-below-setting.md) | The scan for damage ran far below its configured rate |
| [short-spikes-exhaust-dispute-credit](bugs/short-spikes-exhaust-dispute-credit.md) | Two short spikes used up an oracle's dispute credit |
| [single-holder-fetched-last](bugs/single-holder-fetched-last.md) | An archive fetched last what only one upstream held |
| [skipped-request-after-its-successor](bugs/skipped-request-after-its-successor.md) | A skipped request executed after its successor |
| [skipped-requests-refused-all-clients](bugs/skipped-requests-refused-all-clients.md) | One client's skipped requests got every order refused |
| [slow-leader-collapsed-the-admission-window](bugs/slow-leader-collapsed-the-admission-window.md) | One slow leader collapsed the admission window |
| [slow-links-expired-accepted-orders](bugs/slow-links-expired-accepted-orders.md) | Accepted orders expired in bulk behind slow links |
| [two-slow-links-refuse-orders](bugs/two-slow-links-refuse-orders.md) | A validator with two of three links slow refuses its clients' orders |
| [goodput-falls-far-below-the-usual-load](bugs/goodput-falls-far-below-the-usual-load.md) | Goodput falls under overload if the capacity is far below the usual load |
| [slow-receipt-peer](bugs/slow-receipt-peer.md) | A slow peer kept serving receipts, and large receipts were not served |
| [snapshot-discarded-replayed-blocks](bugs/snapshot-discarded-replayed-blocks.md) | A snapshot below the end of the stored log stopped the catch-up |
| [snapshot-download-skipped-lost-results](bugs/snapshot-download-skipped-lost-results.md) | A snapshot download skipped the replay that lost results needed |
| [solvent-hedges](bugs/solvent-hedges.md) | Solvent hedges were liquidated, and drew on the fund |
| [sparse-index-abort](bugs/sparse-index-abort.md) | A sparse index could abort every validator |
| [stalled-reader-scans](bugs/stalled-reader-scans.md) | One stalled reader slowed every resumed stream |
| [start-up-exit-codes](bugs/start-up-exit-codes.md) | Failed starts had the wrong exit code |
| [start-up-query-delay](bugs/start-up-query-delay.md) | Faulty peers delayed a restarted validator's query |
| [storage-memory-leads](bugs/storage-memory-leads.md) | Two suspected unbounded buffers in storage are bounded |
| [storage-removals](bugs/storage-removals.md) | Why each removal in storage is safe |
| [syncing-follower-failover](bugs/syncing-follower-failover.md) | A syncing follower stayed with an upstream that dropped its requests |
| [truncated-sealed-segment](bugs/truncated-sealed-segment.md) | A node with a truncated segment looked complete |
| [unanswered-reports](bugs/unanswered-reports.md) | A market traded at the old price after an honest report of a gap |
| [unbounded-block-work](bugs/unbounded-block-work.md) | Ten requests stopped commits for 5 s |
| [unbounded-replay-under-load](bugs/unbounded-replay-under-load.md) | A restart under heavy load replayed for tens of seconds |
| [unconfirmed-answer-selection](bugs/unconfirmed-answer-selection.md) | Any endpoint could falsify an unconfirmed answer |
| [undecided-requests-blocked-cancels](bugs/undecided-requests-blocked-cancels.md) | Undecided requests blocked cancels, and cancels blocked orders |
| [undone-clock-step-blocked-an-account](bugs/undone-clock-step-blocked-an-account.md) | An undone clock step blocked an account |
| [unequal-clock-steps](bugs/unequal-clock-steps.md) | A clock correction that split the validators |
| [unexplained-segmentation-faults](bugs/unexplained-segmentation-faults.md) | Six unexplained segmentation faults |
| [unfillable-premium](bugs/unfillable-premium.md) | An order that could not fill set the funding rate |
| [unknown-after-a-timeout](bugs/unknown-after-a-timeout.md) | A node with slow peers called a committed request unknown |
| [unknown-after-restart](bugs/unknown-after-restart.md) | A stored request was unknown just after a restart |
| [unpruned-index-runs](bugs/unpruned-index-runs.md) | Index runs of pruned heights stayed on disk |
| [unserved-inline-batch](bugs/unserved-inline-batch.md) | A vote for batches that the mempool had refused |
| [useless-batches-filled-disks](bugs/useless-batches-filled-disks.md) | A faulty leader's useless batches filled idle disks |
| [validator-behind-delayed-links](bugs/validator-behind-delayed-links.md) | A validator behind delayed links presented an old state as current |
| [validator-without-votes](bugs/validator-without-votes.md) | An honest validator cast no vote for 30 s |
| [verify-after-pruning](bugs/verify-after-pruning.md) | An intact backup of a pruning node did not verify |
| [verify-missed-damage](bugs/verify-missed-damage.md) | A damaged backup verified |
| [verify-missed-damaged-frames](bugs/verify-missed-damaged-frames.md) | A backup with destroyed votes verified |
| [void-check-dropped-two-cancels](bugs/void-check-dropped-two-cancels.md) | The void check dropped two needed cancels |
| [voting-reported-without-state](bugs/voting-reported-without-state.md) | `voting` was true on a validator without a state |
| [web-page-missing-trades](bugs/web-page-missing-trades.md) | The web page was green while it was wrong |
| [wrong-liquidation-price](bugs/wrong-liquidation-price.md) | A position was liquidated before its `liquidation_price` |
| [mistyped-recipient](bugs/mistyped-recipient.md) | A mistyped recipient lost the transfer |
| [maintenance-check-counted-links](bugs/maintenance-check-counted-links.md) | The maintenance check counted links |
| [refetched-batches-blocked-orders](bugs/refetched-batches-blocked-orders.md) | Refetched batches blocked all orders after a restart |
| [short-disk-replayed-the-chain](bugs/short-disk-replayed-the-chain.md) | A power loss on a short disk replayed the chain |
| [adopted-retired-key-took-its-address](bugs/adopted-retired-key-took-its-address.md) | An operator that adopted a retired key took over its entry in `peers.json` |
| [allowance-erased-by-lower-equity](bugs/allowance-erased-by-lower-equity.md) | A transfer, a loss or a liquidation erased the allowance |
| [appended-schedule-rejected](bugs/appended-schedule-rejected.md) | A cancel-all reported the rejection of an action that its caller never sent |
| [archived-batches-reported-as-damage](bugs/archived-batches-reported-as-damage.md) | A healthy node reported unreadable heights |
| [boundary-outage-replayed-terms](bugs/boundary-outage-replayed-terms.md) | After an outage at an epoch's boundary, every term of the outage timed out again |
| [bridge-cursor-on-pruning-nodes](bugs/bridge-cursor-on-pruning-nodes.md) | The example bridge stopped paying after the loss of its cursor |
| [browser-query-refused](bugs/browser-query-refused.md) | A page was refused for a query that browsers send |
| [cancel-all-behind-waiting-requests](bugs/cancel-all-behind-waiting-requests.md) | A cancel-all waited behind a request that only waited |
| [cancels-refused](bugs/cancels-refused.md) | A nearly full disk or an overload refused cancels |
| [ccxt-ignored-arguments](bugs/ccxt-ignored-arguments.md) | The ccxt class ignored arguments and settings |
| [ccxt-pages-lost-rows](bugs/ccxt-pages-lost-rows.md) | The ccxt class's pages lost rows |
| [ccxt-wrong-orders-and-positions](bugs/ccxt-wrong-orders-and-positions.md) | The ccxt class misreported orders, markets and positions |
| [change-reported-expired-then-committed](bugs/change-reported-expired-then-committed.md) | `governance submit` reported an expiry, and the change then committed |
| [changes-displaced-each-other](bugs/changes-displaced-each-other.md) | Waiting changes displaced each other, and each displacement was broadcast |
| [clients-dropped-retained-rows](bugs/clients-dropped-retained-rows.md) | Clients dropped retained rows, or retried an absent account |
| [damaged-results-not-recomputed](bugs/damaged-results-not-recomputed.md) | Damaged results stayed lost although all blocks were intact |
| [destination-taken-as-text](bugs/destination-taken-as-text.md) | A mistyped withdrawal address was paid as text |
| [dial-to-wrong-validator-closed-its-link](bugs/dial-to-wrong-validator-closed-its-link.md) | A dial to the wrong validator closed the link to it |
| [early-proposals-dropped-after-first-epoch](bugs/early-proposals-dropped-after-first-epoch.md) | Every early proposal was dropped after the first epoch |
| [empty-frames-held-a-stream](bugs/empty-frames-held-a-stream.md) | Empty frames kept a Python stream at a false endpoint |
| [evidence-was-lost](bugs/evidence-was-lost.md) | Evidence of an equivocation was lost or hidden |
| [false-signals-stalled-the-chain](bugs/false-signals-stalled-the-chain.md) | False upgrade signals could stall the chain |
| [fired-order-status-lacked-its-fill](bugs/fired-order-status-lacked-its-fill.md) | The status of a fired stop-loss had no complete proof |
| [follower-believed-its-clock](bugs/follower-believed-its-clock.md) | A follower took its clock's error for a lag, or for none |
| [governance-inputs](bugs/governance-inputs.md) | Governance and genesis commands mishandled valid and invalid input |
| [halt-disabled-stale-margin](bugs/halt-disabled-stale-margin.md) | A halt disabled the margin of a stale market |
| [index-paused-under-load](bugs/index-paused-under-load.md) | Heavy load made a validator's histories unavailable |
| [isolated-margin-left-behind](bugs/isolated-margin-left-behind.md) | An isolated position lost more than its margin, and margin stayed behind |
| [lagging-node-denied-market](bugs/lagging-node-denied-market.md) | A lagging node denied a listed market |
| [liquidation-left-opening-triggers](bugs/liquidation-left-opening-triggers.md) | A liquidation left opening trigger orders armed |
| [loss-budget-allowed-a-refill-too](bugs/loss-budget-allowed-a-refill-too.md) | Trade keys could lose 17% in a day |
| [old-row-blocked-history](bugs/old-row-blocked-history.md) | One row blocked an account's older history |
| [old-state-passed-as-current](bugs/old-state-passed-as-current.md) | Old state passed as current |
| [one-order-detached-millions](bugs/one-order-detached-millions.md) | One order stopped commits for 6 s |
| [oracle-key-filled-disks](bugs/oracle-key-filled-disks.md) | One oracle key wrote 800 GB a day to every disk |
| [other-client-evicted-proof-parts](bugs/other-client-evicted-proof-parts.md) | One client made another's large proofs fail |
| [oversized-destination](bugs/oversized-destination.md) | One account wrote 720 GB a day to every disk |
| [page-click-hit-another-row](bugs/page-click-hit-another-row.md) | A click on the trading page cancelled or closed another row |
| [page-form-sent-another-order](bugs/page-form-sent-another-order.md) | The order form sent another order than was meant |
| [page-misreported-outcomes](bugs/page-misreported-outcomes.md) | The trading page misreported outcomes, and signed with keys that were given up |
| [pages-gave-false-account](bugs/pages-gave-false-account.md) | The web pages gave a false account of unusual states |
| [price-levels-collide](bugs/price-levels-collide.md) | An order joined another market's price level |
| [prices-without-an-honest-majority](bugs/prices-without-an-honest-majority.md) | A first price, or a removed key's, lacked an honest majority |
| [pruning-hid-retained-history](bugs/pruning-hid-retained-history.md) | Pruning hid history that was retained |
| [publishers-and-listings](bugs/publishers-and-listings.md) | A market's listing stopped the price publishers |
| [python-batch-passed-its-predecessor](bugs/python-batch-passed-its-predecessor.md) | A withdrawal of a batch passed its refused predecessor |
| [python-cancel-deadline-shortened](bugs/python-cancel-deadline-shortened.md) | A logged id or a false status dropped a cancel |
| [python-proxy-error-dropped-cancels](bugs/python-proxy-error-dropped-cancels.md) | One HTTP 404 of a reverse proxy dropped a cancel |
| [python-restart-left-old-requests](bugs/python-restart-left-old-requests.md) | An old order executed after a restarted program's cancel-all |
| [python-waiting-export-reported-as-expired](bugs/python-waiting-export-reported-as-expired.md) | An executed withdrawal was reported as expired |
| [query-exception-ended-node](bugs/query-exception-ended-node.md) | An exception in a query would end the node |
| [reopening-put-oracles-into-cooldown](bugs/reopening-put-oracles-into-cooldown.md) | Reopening a market put every oracle into cooldown |
| [replace-skipped-exit-check](bugs/replace-skipped-exit-check.md) | A replaced entry fired its exit at once |
| [replaced-order-lost-reductions](bugs/replaced-order-lost-reductions.md) | A replaced order's status omitted its reductions |
| [replacements-lost-history](bugs/replacements-lost-history.md) | Replacing every validator lost the history |
| [resend-refused-after-upgrade](bugs/resend-refused-after-upgrade.md) | The resend of an executed request was refused |
| [retired-keys-forged-results](bugs/retired-keys-forged-results.md) | Retired keys forged results despite a trusted epoch |
| [revoked-keys-trigger-orders](bugs/revoked-keys-trigger-orders.md) | A stolen key's trigger orders outlasted its revocation |
| [session-table-without-capital](bugs/session-table-without-capital.md) | The session table could be filled without capital |
| [single-cancel-behind-void-cancels](bugs/single-cancel-behind-void-cancels.md) | A single cancel waited 60 s behind cancels without an order |
| [spare-left-as-damaged](bugs/spare-left-as-damaged.md) | A crash at a segment change left a damaged file |
| [stale-margin-cache](bugs/stale-margin-cache.md) | A cached margin paid out too much, and then no validator restarted |
| [start-limits-and-signals](bugs/start-limits-and-signals.md) | A limit aborted a starting node, and an early SIGHUP ended it |
| [stop-loss-without-liquidity](bugs/stop-loss-without-liquidity.md) | A stop-loss that met no liquidity was gone |
| [streams-ended-during-backfill](bugs/streams-ended-during-backfill.md) | A restart of one's own node ended every event stream |
| [streams-fetched-epochs-for-each-frame](bugs/streams-fetched-epochs-for-each-frame.md) | Python streams fetched the epoch proofs for most frames |
| [ticker-counted-trades-before-its-start](bugs/ticker-counted-trades-before-its-start.md) | A ticker counted trades from before its start |
| [trade-key-enlarged-owners-exit](bugs/trade-key-enlarged-owners-exit.md) | A trade key enlarged the owner's exit beyond its loss budget |
| [trigger-order-skipped-schedule-check](bugs/trigger-order-skipped-schedule-check.md) | A trigger order outlived the dead man's switch |
| [typescript-reads-at-their-limits](bugs/typescript-reads-at-their-limits.md) | TypeScript's streams and queries failed at their limits |
| [typescript-single-connection](bugs/typescript-single-connection.md) | The TypeScript client withheld cancels |
| [typescript-transfer-created-recipient](bugs/typescript-transfer-created-recipient.md) | A TypeScript transfer created the account of a mistyped recipient |
| [waiting-trigger-order-not-found](bugs/waiting-trigger-order-not-found.md) | A waiting stop-loss "did not exist" |
| [cancelled-trigger-order-had-another-orders-status](bugs/cancelled-trigger-order-had-another-orders-status.md) | A cancelled stop-loss was reported as filled |
| [cancels-waited-with-action-on-full-disks](bugs/cancels-waited-with-action-on-full-disks.md) | On nearly full disks, cancels waited for the other action of their request |
| [slow-clock-superseded-restarted-session](bugs/slow-clock-superseded-restarted-session.md) | After a restart on a slower clock, cancels were superseded |
| [isolated-margin-after-refusal-or-concurrent-close](bugs/isolated-margin-after-refusal-or-concurrent-close.md) | A refused isolated order kept its margin, and a close reported margin that had returned |
| [command-took-back-margin-after-an-unknown-outcome](bugs/command-took-back-margin-after-an-unknown-outcome.md) | The command line took back an isolated margin after an unknown outcome |
| [status-of-a-trigger-orders-id](bugs/status-of-a-trigger-orders-id.md) | The status by client order id omits waiting trigger orders and a resting order's earlier firings |
| [market-cancels-sort-without-a-budget](bugs/market-cancels-sort-without-a-budget.md) | Cancels of one market sort many accounts' orders in one block |
| [rearmed-stop-loss-status-omitted-fills](bugs/rearmed-stop-loss-status-omitted-fills.md) | A stop-loss's status omitted the fills of its earlier firings |
| [typescript-stream-stopped-at-pruned-heights](bugs/typescript-stream-stopped-at-pruned-heights.md) | TypeScript's streams could not pass pruned heights |
| [ccxt-believed-one-endpoints-order-status](bugs/ccxt-believed-one-endpoints-order-status.md) | One false endpoint made ccxt deny an open order, or report it as filled |
| [ccxt-read-whole-trigger-history](bugs/ccxt-read-whole-trigger-history.md) | ccxt read an account's whole trigger history, and ignored its timeout |
| [table-commands-waited-for-paused-endpoint](bugs/table-commands-waited-for-paused-endpoint.md) | `furrow history` and `tickers` waited 5 s for a paused endpoint |
| [page-ignored-opening-triggers-and-reductions](bugs/page-ignored-opening-triggers-and-reductions.md) | The trading page ignored opening trigger orders and reductions |
| [lagging-node-hid-trigger-order-and-position](bugs/lagging-node-hid-trigger-order-and-position.md) | A lagging node hid a committed stop-loss, and part of a position from ccxt's close |
| [python-status-of-replaced-quote-timed-out](bugs/python-status-of-replaced-quote-timed-out.md) | Python's status of a quote that is often replaced timed out |
| [command-misnamed-two-outcomes](bugs/command-misnamed-two-outcomes.md) | The command called an answer under newer rules false, and omitted a renewed cancel's ids |
| [core-dumps-and-the-unit](bugs/core-dumps-and-the-unit.md) | A piped core dump held the private key, and the unit relied on procps and on an idle target |
| [empty-disk-votes-in-two-epochs](bugs/empty-disk-votes-in-two-epochs.md) | A validator with an empty disk could vote at one height in two epochs |
| [endless-answers-held-queries](bugs/endless-answers-held-queries.md) | Endless answers held queries |
| [missed-epochs-left-no-link](bugs/missed-epochs-left-no-link.md) | A node that had missed its peers' new keys or addresses never connected again |
| [npm-test-used-a-stale-build](bugs/npm-test-used-a-stale-build.md) | `npm test` failed once in one of its tests |
| [old-proof-made-a-cancel-void](bugs/old-proof-made-a-cancel-void.md) | An old proof made a client drop the cancel of an open order |
| [slow-link-repeated-the-snapshot](bugs/slow-link-repeated-the-snapshot.md) | A follower on a slow link discarded each snapshot that it had downloaded |
| [typescript-latency-estimate](bugs/typescript-latency-estimate.md) | TypeScript's latency estimate never converged |
| [batch-dropped-cancel-after-other-request](bugs/batch-dropped-cancel-after-other-request.md) | A failed batch request lost its cancels after a request outside the batch |
| [blocked-liquidation-delays-all-marks](bugs/blocked-liquidation-delays-all-marks.md) | A liquidation behind cancelled orders delays all mark prices |
| [split-stop-limit-drops-lots](bugs/split-stop-limit-drops-lots.md) | A resting split stop-limit drops a trade key's lots |
| [ccxt-trade-download-was-quadratic](bugs/ccxt-trade-download-was-quadratic.md) | A download of `fetchMyTrades` took quadratic time |
| [censor-led-again-before-its-demotion](bugs/censor-led-again-before-its-demotion.md) | A censor led again before its demotion |
| [last-archive-replaced](bugs/last-archive-replaced.md) | Replacing the last archive lost history |
| [connecting-peer-counted-as-holder](bugs/connecting-peer-counted-as-holder.md) | A connecting peer counted as a holder of the history |
| [damaged-epochs-file-was-silent](bugs/damaged-epochs-file-was-silent.md) | Damage to the epochs file was not logged |
| [early-replacement-retired-last-holders](bugs/early-replacement-retired-last-holders.md) | A faulty leader could replace the last holders of the history |
| [follower-collapsed-after-a-flood](bugs/follower-collapsed-after-a-flood.md) | A follower collapsed after a flood |
| [gap-made-results-unverifiable](bugs/gap-made-results-unverifiable.md) | A gap in the history made older results unverifiable |
| [lagging-peer-held-back-pruning](bugs/lagging-peer-held-back-pruning.md) | One lagging peer made every validator exceed its retention |
| [lagging-validator-resent-its-branch](bugs/lagging-validator-resent-its-branch.md) | A lagging validator sent its whole branch to execution again after each commit |
| [lost-epoch-proofs-discarded-locks](bugs/lost-epoch-proofs-discarded-locks.md) | A validator that had lost epoch proofs discarded its lock and signed in a closed epoch |
| [old-certificates-after-a-pause](bugs/old-certificates-after-a-pause.md) | Old certificates got orders accepted without a quorum |
| [one-client-lifted-the-throttle](bugs/one-client-lifted-the-throttle.md) | One client lifted the throttle from all flooders |
| [paused-validator-refused-its-clients](bugs/paused-validator-refused-its-clients.md) | After a pause, a validator refused its clients for a minute |
| [promoted-follower-stopped-its-downstream](bugs/promoted-follower-stopped-its-downstream.md) | A follower did not start once its upstream follower had become a validator |
| [proof-parts-took-a-round-trip-each](bugs/proof-parts-took-a-round-trip-each.md) | A large account could not be read over a long round trip |
| [race-in-a-copy-of-the-catalog](bugs/race-in-a-copy-of-the-catalog.md) | A copy of the catalog was changed after its original was released |
| [refused-cancel-stalled-its-session](bugs/refused-cancel-stalled-its-session.md) | A refused cancel stalled its session |
| [released-state-called-a-fill-expired](bugs/released-state-called-a-fill-expired.md) | A validator without its state reported a committed fill as expired |
| [repeated-cancels-exhausted-disk-reserve](bugs/repeated-cancels-exhausted-disk-reserve.md) | Repeated cancels of one order used up a nearly full disk |
| [resting-stop-limits-multiplied-the-exemption](bugs/resting-stop-limits-multiplied-the-exemption.md) | Several resting stop-limits each kept the whole exemption |
| [restores-held-several-states](bugs/restores-held-several-states.md) | A node that downloaded a snapshot held two or three states |
| [rotation-renewed-budgets](bugs/rotation-renewed-budgets.md) | A sole operator's key rotation renewed its budgets |
| [signature-queue-held-requests-for-seconds](bugs/signature-queue-held-requests-for-seconds.md) | The gateway's signature queue held requests for seconds |
| [slow-links-stopped-commits](bugs/slow-links-stopped-commits.md) | A sudden loss of bandwidth stopped commits |
| [stalled-needed-voter](bugs/stalled-needed-voter.md) | A needed voter that stalls gets orders refused |
| [starved-validator-repeated-snapshots](bugs/starved-validator-repeated-snapshots.md) | A starved validator downloaded snapshot after snapshot |
| [successor-led-two-terms-in-a-row](bugs/successor-led-two-terms-in-a-row.md) | A successor led two terms in a row |
| [torn-archive-reported-as-damage](bugs/torn-archive-reported-as-damage.md) | A power loss during compaction was reported as a damaged archive |
| [validator-without-a-vote-looked-silent](bugs/validator-without-a-vote-looked-silent.md) | A validator without a vote looked silent |
| [waiting-replacement-refused-orders](bugs/waiting-replacement-refused-orders.md) | A validator refused all orders while its replacement waited |
| [full-trigger-table-abort](bugs/full-trigger-table-abort.md) | A bracket on a full trigger table aborted every validator |
| [full-position-table-abort](bugs/full-position-table-abort.md) | Fills on a full position table aborted every validator |
| [output-options-overwrote-keys](bugs/output-options-overwrote-keys.md) | Output options overwrote key files |
| [probe-was-a-hand-over](bugs/probe-was-a-hand-over.md) | A probe was a valid hand-over signature |
| [restarting-peer-prolonged-a-drain](bugs/restarting-peer-prolonged-a-drain.md) | A restarting peer kept a validator draining |
| [zero-open-interest-limit](bugs/zero-open-interest-limit.md) | A proposal could remove a market's limit on open interest |
| [lifetime-below-commit-delay](bugs/lifetime-below-commit-delay.md) | A genesis could make an idle chain refuse every request |
| [race-in-the-heap-account](bugs/race-in-the-heap-account.md) | The simulator's heap account had a data race |
| [central-site-stayed-inline](bugs/central-site-stayed-inline.md) | Validators at a central site kept the inline route |
| [thief-blocked-its-revocation](bugs/thief-blocked-its-revocation.md) | A stolen trade key could block its revocation |
| [exempt-lots-without-an-invariant](bugs/exempt-lots-without-an-invariant.md) | The exempt lots erred in both directions |
| [revocation-waited-behind-a-starved-request](bugs/revocation-waited-behind-a-starved-request.md) | A revocation waited behind a request that the thief starved |
| [stop-loss-totals-omitted-pruned-firings](bugs/stop-loss-totals-omitted-pruned-firings.md) | A stop-loss's totals omitted its pruned firings |
| [typescript-status-hung-during-a-halt](bugs/typescript-status-hung-during-a-halt.md) | TypeScript's status of a closed order hung during a halt |
| [late-proof-voided-a-cancel-all](bugs/late-proof-voided-a-cancel-all.md) | A late proof voided the `CancelAll` behind a revocation |
| [revocation-waited-behind-a-market-cancel](bugs/revocation-waited-behind-a-market-cancel.md) | A revocation waited behind a market's cancel if that market had only a stop-loss |
| [executed-revocation-was-reported-as-failed](bugs/executed-revocation-was-reported-as-failed.md) | An executed revocation was reported as not executed |
| [revocations-took-reserved-session-records](bugs/revocations-took-reserved-session-records.md) | Revocations took the session records that other accounts reserve |
| [resting-stop-limit-doubled-the-exemption](bugs/resting-stop-limit-doubled-the-exemption.md) | A stop-limit that rested before a key's first fill doubled the exemption |
| [owner-replaced-a-thiefs-order](bugs/owner-replaced-a-thiefs-order.md) | The owner's replacement exempted a thief's order |
