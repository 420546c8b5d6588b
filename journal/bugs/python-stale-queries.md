# Python queries returned an isolated validator's state, or another chain's

Status: replaced by [python-verified-reads.md](../python-verified-reads.md).

The independent, model-run client test cut off the first validator, and `fetch_account` showed a balance from before a withdrawal for as long as the
partition lasted. A client that only queries has no proven height to compare with. In a second case, the validators were replaced by those of another
chain, whose id the client did not check again.

An endpoint's status is now valid for 250 ms. A node without a recent commit counts only once `f + 1` validators are in that state, because no quorum
exists without them. Faulty validators can claim that too, so the other endpoints get the first chance to agree. Comparing block times with the
client's clock was rejected: a wrong clock would fail every query, and so would a halt.

`test_state_of_an_isolated_validator_is_not_returned` and `test_chain_id_is_checked_again_after_an_idle_time` fail without the fix. Most queries take
one more round trip. A client that reaches at most `f` validators cannot read state during a halt.

A check every 250 ms missed a localnet that was replaced faster. A query that opens a connection now checks the chain id too, which costs it one
round trip (`test_chain_id_is_checked_again_for_a_new_connection`).

## Lagging followers, and a race

A lead said that `f + 1` lagging followers could confirm a state without the client's own results. It did not reproduce. Three followers were ranked first, while they were paused, or their upstream was paused or killed.
In 539 rounds of a fill and eight queries, the client rejected 2,529 answers by their height and returned none. With that check removed, the first round failed. A new client, which has no results,
got state that was at most 1.6 s old. `test_queries_reflect_earlier_results_despite_lagging_followers` keeps the case.

That search found a race. A query asked a stalled validator with `allow_stalled=true`, and judged the answer by the latest status. If a concurrent failure had removed that status, or the node had recovered meanwhile,
the old state counted as current. The client now fetches a missing status, and discards the answer unless the node is still stalled. Both cases of
`test_stalled_state_is_not_returned_after_a_concurrent_status_change` fail without the fix. It costs a round trip in those cases.
