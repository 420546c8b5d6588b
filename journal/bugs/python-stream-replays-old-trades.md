# A Python stream from now replayed old trades

Status: current.

The independent, model-run client test opened `stream_trades()` while its only validator replayed its log, and got old fills. The stream started above
the highest proven height, which a recovering node had supplied.

Only nodes with a recent commit now count for the start height: `f + 1` of them, or one if the proven block is recent by the client's clock. A first
version accepted a recent block alone, and the new test showed that a quick restart then still replayed the last seconds.

`test_stream_does_not_start_at_the_height_of_a_recovering_node` fails without the fix. Such a stream starts only once the chain commits.
