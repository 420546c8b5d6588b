# The memory allocator

Status: current.

## Problem

After an overload on a cluster, a validator with 550 MiB of state stayed at 1.4 GiB, and glibc's `_int_malloc` and
`malloc_consolidate` showed in its profile. Most buffers are allocated on one thread and freed on another.

## Options

All runs are on one shared 32-core machine, on loopback, with 250 ms blocks, 10 orders per signature and 200,000 resting
orders.

**jemalloc with its defaults**, preloaded, looked useless at steady load. In one run each it used the same processor time
as glibc (10.7 against 10.4 cores for 100 validators at 20,000 orders/s; 3.8 against 3.7 for four at 300,000) and 14 to
24 MiB more memory per validator. Steady load was the wrong test.

**jemalloc with a background thread, four arenas and a 5 s decay.** Four validators were offered 2 million orders/s for
5 s; three alternating runs:

| | glibc | jemalloc |
|---|---|---|
| Anonymous memory before (MiB) | 75, 70, 71 | 80, 85, 84 |
| Peak resident size | 353, 379, 314 | 424, 368, 315 |
| Anonymous memory 12 s later | 340, 350, 314 | 318, 319, 238 |
| Orders committed (millions) | 2.2, 2.3, 1.9 | 3.3, 2.5, 2.2 |

## Choice

The second configuration is linked statically, except in sanitizer builds. It held less after each overload although it
had committed more, and costs 5 to 15 MiB at rest. Most of the growth remains after 12 s with either allocator, so it is
held by the program; which structures hold it was not measured. The cluster run was not repeated for this entry.
