# A piped core dump held the private key, and the unit relied on procps and on an idle target

Found by reading the unit against the manuals of Linux and systemd.

**Symptom.** Linux ignores `LimitCORE=0` if `core_pattern` is a pipe, so an abort would hand the private key and 170 GiB of reservations to the handler. `/bin/kill` belongs to procps, on which the package does not depend.
`After=time-sync.target` delays nothing unless a service that waits for the clock is enabled, and none is by default.

**Fix.** Every command sets `RLIMIT_CORE` to 1, at which Linux writes no file and starts no handler, and clears its `coredump_filter` in case a hard limit of 0 forbids that. Reservations have `MADV_DONTDUMP`, for the test programs.
`PR_SET_DUMPABLE` was rejected, because `perf`, `strace` and `/proc/PID/fd` would then need `CAP_SYS_PTRACE`. The reload uses the shell's `kill`. The start runs `systemd-time-wait-sync` for at most 30 s; its own
service has no timeout, so an unreachable NTP server would have kept a restarted site down.

**Tests.** `test_a_core_dump_cannot_hold_the_private_key` checks both settings; no test changes `core_pattern`, which is machine-wide. `test_reload_needs_only_the_shell`, `test_start_waits_a_bounded_time_for_the_clock_and_only_at_boot`. The unit has not run under systemd.

**Cost.** No core dumps. A start during boot takes 30 s longer while the clock is not synchronized. At first every start did, and `unit_delays_every_restart` showed a vote after 33 s instead of 3. The next version waited only below an uptime of 60 s, and so never on a server that boots slowly; the unit now asks `systemctl is-system-running`. Under a hard limit of 0, a piped dump still has the registers.
