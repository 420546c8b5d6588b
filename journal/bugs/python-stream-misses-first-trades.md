# A Python stream from now missed the trades before its first read

Status: current.

The independent, model-run client test called `stream_trades()`, traded, and then read. The fill never came, because the first read chose the start
height.

Choosing it in the background at the call would still race with the order. The call now records the time, and the first read searches backwards for
the first block since then, with `f + 1` answers per step. The elapsed time bounds the search if the client's clock is behind. If the clock is ahead,
the start is late by that much, but never later than the first read.

`test_stream_starts_at_its_creation_and_not_at_its_first_read` fails without the fix. The search takes about 2 log2(n) queries for n blocks since the
call.
