# An order can commit long after its lifetime

Status: current.

The independent, model-run client test paused two of four validators for 15 s. Orders with a lifetime of 3 s committed after the pause, in blocks
whose time was within that lifetime.

No fix is possible. The order was matched, at that block's time, before the outage. Once a quorum has voted for the block's descendants, some
validator or client may hold its commit certificate, and the others cannot tell. Dropping or changing the block after a deadline could then undo a
committed fill. A client that reported such an order as failed would be wrong.

The lifetime therefore bounds the block time at which an order executes, and not the time at which anyone learns of it. The manual says so, and
a process test checks that bound.
