# A limit aborted a starting node, and an early SIGHUP ended it

Status: current.

In the test `data_limit_aborts_node`, `ulimit -d` at 16 GiB made the node abort, with advice about two other settings, and systemd restarted it every 2 s. Linux counts the state's writable reservation towards that limit.
A limit just above one state would have aborted the node only at its first restore. The node now checks both limits and `vm.overcommit_memory` before anything else, and exits with code 3.

In `early_sighup_stops_node`, a reload 20 ms after the start ended the process, which systemd takes for a clean exit. SIGHUP was blocked only after the configuration, the genesis and the epochs had been read. It is now blocked before.
The few milliseconds in which the program loads and parses its arguments remain.

`test_limit_on_address_space_is_named` and `test_sighup_while_the_configuration_is_read_does_not_end_the_node` check them.

## Cost

A node no longer starts with either limit below 1 TiB, even one that would have covered its reservations, or with `vm.overcommit_memory` at 2. The check takes two `getrlimit` calls and one read. An early SIGHUP causes one reload after the start.
