# Does release 0.5.0 break anything that 0.4.0 promised?

The project's own tests change with the code, so they cannot show that an old program or an old chain still works. These checks
use what the release did not write: the binaries, clients and tests of earlier releases, and 122 reproductions of earlier bugs.
They ran on 32 cores that other builds shared.

## Reproductions of earlier bugs

Each is a script that starts real validators, injects one fault and checks one promise. They are not in the repository.

On the final code 115 pass unchanged, each on four cores. The seven about a stop of commits, streams or sync passed three times each.
In earlier passes on saturated cores, four more failed and then passed on 12 cores: `refetched_batches_block_all_orders`, which led to a limit on a
session's unanswered requests, `copied_batches_cause_refusals`, which is a [known issue](../docs/known-issues.md),
`resumed_streams_never_become_live` and `power_losses_lose_committed_results`, whose set-up did not reach its load.

| Script | Why it fails unchanged | The project's test of its scenario |
|---|---|---|
| `oracle_example_drops_latest_price` | Its feed has no `time_ms`. It passes with that step of the changelog | `test_last_line_of_one_millisecond_sets_the_price` |
| `genesis_keeps_oracle_keys_of_parameters_file` | It sets no `max_open_interest`. It passes with that step | `test_options_replace_the_keys_and_limits_of_a_rehearsal` |
| `maintenance_check_counts_non_voting_peers` | It reads `connected_peer_count`. It passes with `voting_peer_count` | `test_maintenance_check_passes_only_once_a_validator_with_a_replaced_disk_votes` |
| `empty_accounts_fill_cancel_table` | Sessions replaced the recorded cancels | `SessionTest.EmptyAccountsThatFillTheTableLeaveATradersCancelFinal` |
| `pair_gains_before_first_report` | An [inherent limit](../docs/guarantees.md#inherent-limits): $9,860 of at most $10,000 | `InherentLimitsTest.PairGainsAtMostTheGapBeyondTheInitialMargin` |
| `liquidation_budget_starvation` | An inherent limit | `InherentLimitsTest.HundredThousandSmallBidsPauseAnotherMarketForAtMostASecond` |
| `invalid_requests_fill_disk` | It fails in 5 of 7 runs, with 0.92 GB a day against a limit of 0.90; see below | `test_leaders_first_useless_blocks_stay_within_a_minute_of_an_idle_chain`, a known issue |

**One term of junk.** `invalid_requests_fill_disk` passed 4 of 4 runs on 0.4.0, which looked like a weaker budget. A time series shows that both releases
commit exactly one term of the faulty leader, about 170 kB, and nothing more: after 40 s the history has 442 kB on 0.4.0 and 433 to 438 kB on 0.5.0.
The script ignores the first 3 s, and extrapolates the rest to a day. On 0.4.0 that term came within 2.3 s, and on 0.5.0 after 0.25 or 5.25 s. Why it
comes later in some runs was not traced. Six later alternating pairs show that it is no regression: 0.4.0 failed four and 0.5.0 two, with the same two sizes.

**A `height` in an error.** An independent soak test took every answer with a `height` for a success, and crashed on `not_found`.
Removing the member would have kept such programs working. It stays, because "does not exist" is only true at a height, and a
client compares that with the heights that it has seen. The changelog has the step, and with it the soak test finds no violation.

**libfaketime** hangs `furrow --version` of 0.4.0 and 0.5.0 alike, with a report of recursive calls to `clock_gettime`. The same
objects run when they are linked without jemalloc, so the two scripts that step the clocks used that binary.

## Planted bugs

77 of the 82 were caught by their listed detectors. The other five listed seed ranges that no longer reach them. With 5 to 10 times the seeds and 25 s each, the simulator found only `proposal_after_a_vote`, at seed 1342.
Existing unit tests fail for all five, and are now their detectors. So the simulator alone would miss `early_timer_ends_the_term`, `fetch_from_one_peer_at_a_time`, `no_vote_on_a_committed_parent` and `only_a_commit_frees_pinned_blocks`.

## Upgrades under load

Each release's own binary and client created a chain of four validators with 100,000 resting orders in 20 markets, 5,000 accounts,
positions, trade keys and snapshots. At 2,000 orders/s, one validator was stopped and upgraded, one killed and upgraded, the
third upgraded, and the fourth started with an empty disk.

| From | Commits resumed after the third start | Compared results, in blocks | Compared accounts and orders | Differences |
|---|---|---|---|---|
| 0.1.0 | 0.6 s | 245 | 4,627 and 20,059 | None |
| 0.2.0 | 0.4 s | 3,157 | 4,881 and 36,306 | None |
| 0.3.0 | 0.4 s | 5,490 | 5,463 and 89,359 | None |
| 0.4.0 | 0.6 s | 5,430 | 5,465 and 89,019 | None |

Accounts that a block in flight changed were left out, as were values that follow the mark price or the time. The 36 proofs that
each old node had served, and the same from the empty node, verified. The new client then streamed and listed each trader's whole
history, whose ledger summed to its collateral, and closed its position with the old trade key. `inspect verify --replay` passed,
and the old binary refused the directory with exit code 4.

## Programs of 0.4.0

Its three example programs work unchanged with the new package. No documented Python name, HTTP route, response member, setting or
metric has gone, apart from `order_heights`. Its process tests of the API, the commands, the Python client and followers ran against the new
binary and package. Of those, 22 failed. By their messages, they need a step of the changelog, or depend on files and internals that have changed, such as a proxy that
falsifies the JSON answers that the client no longer reads.

## A clean machine

In a minimal Debian 12 root with only `make`, `make run` installed `scripts/packages.txt` and showed its trade on two cores. With Node.js added, `make test` passed there.
The package ran in a second such root. It lacked a recommendation of `ca-certificates`, which `https` endpoints need.
