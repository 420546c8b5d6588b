# One lookup per action, and why matching is still serial

Status: current.

## Problem

The executor's own thread limits the capacity, at 1.5 µs per order on real machines. The aim was 0.5 µs of elapsed time per action on four
threads, without more CPU time in total. **It is missed.** This work gained about a tenth, and matching and settlement still run on one thread.

## Options

Only the last row was built. The others were judged from the code and the profile, so their gains are estimates.

| Option | Obstacle |
|---|---|
| Reserve margin by account, match by market, settle by account | Matching would read no account. It now checks both parties' margin at each fill, and the maker's cancel-all and reduce-only limit. Solvency would need new rules |
| The same phases with today's results, after proving that no margin check of a window can fail | Margin is not the only link between markets. A cancel that finds its order filled in one market rejects the next order with that id in another, costs allowance, and shifts every later order id. The proof needs a second copy of the order rules |
| Settle fills on another thread, against a lower bound of each surplus | Settlement is a sixth of the rules' thread. Each exact valuation would wait for that thread, which leaves a gain of 5 to 10% |
| Maintain the levels far from the best price on another thread | At most a fifth, less the moves of levels across the boundary. One level can hold any number of orders |
| Move the recorded cancels off the rules' thread, and look up each id once | Built |

One prepared lookup per action now says whether its client order id names an open order, a recorded cancel or neither. The table of recorded
cancels follows the rules like an index, and a hash table replaces their B+ tree and Bloom filter. One thread runs the same code in batches.
No rule, event or state hash changed.

One tree for orders and recorded cancels would save a search. It was rejected because a `cancel_all` would then scan the account's recorded cancels.

## Results

`execution_benchmark` with blocks of 20,000 actions, on 32-vCPU AMD EPYC virtual machines, with the variants of a set running at the same time. Each cell is
ns per action in three runs. The sets ran on different machines, so compare only within one. Equal code differed by up to 8% on one thread.

| Set 1, elapsed | 10 per request, 1 thread | 10 per request, 4 threads | 1 per request, 4 threads | Outcome |
|---|---|---|---|---|
| Before | 1234, 1294, 1155 | 958, 1094, 969 | 1156, 1166, 1154 | |
| Prepared lookups and deferred recorded cancels | 1186, 1091, 1075 | 895, 959, 916 | 1060, 1035, 1067 | Kept |
| That, with prefetch batches of 256 | 1151, 1135, 1165 | 950, 1141, 900 | 1121, 1108, 1047 | No gain |
| That, with hints for positions instead | 1070, 1078, 1067 | 838, 830, 919 | 1033, 1018, 1015 | Kept in a simpler form |
| Both, and a tree of 28-tick ranges instead of levels | 1077, 1030, 1032 | 817, 924, 908 | 1095, 1030, 1010 | Rejected: 2 to 6% slower on a loaded Zen 5 |

| Set 2, elapsed | 10 per request, 1 thread | 10 per request, 4 threads | 1 per request, 4 threads | Outcome |
|---|---|---|---|---|
| What set 1 kept | 1225, 1207, 1157 | 987, 1041, 1066 | 1243, 1125, 1172 | |
| Events pass to the encoding thread without padding | 1314, 1213, 1244 | 1048, 1031, 1031 | 1259, 1158, 1161 | No gain |
| That and the ranges: the base of the next rows | 1272, 1171, 1172 | 1072, 986, 904 | 1273, 1126, 1120 | |
| Prefetch batches of 64 | 1328, 1232, 1179 | 920, 999, 940 | 1218, 1131, 1205 | Within the noise |
| Windows of 1,024 to 4,096 actions | | 1113, 1068, 921 | 1215, 1079, 1088 | Within the noise |
| Workers poll between steps | | 964, 958, 864 | 1320, 1182, 1260 | 50 to 85% more CPU time |

The host of set 3 was oversubscribed, so it compares the CPU time of the executor's own thread.

| Set 3 | Before | With ordering by account ids | Now, with a compact table of repeated ids |
|---|---|---|---|
| 10 per request, 1 thread | 2192, 2026, 1937 | 1815, 1773, 1852 | 1884, 1793, 1756 |
| 10 per request, 4 threads | 1743, 1678, 1525 | 1605, 1504, 1389 | 1590, 1489, 1398 |
| 1 per request, 1 thread | 2840, 2982, 2646 | 2731, 2488, 2527 | 2706, 2630, 2536 |
| 1 per request, 4 threads | 2115, 1888, 2022 | 2002, 1818, 1810 | 1990, 1853, 1783 |
| Blocks of 250, 1 thread | 4700, 5263, 5000 | 4883, 4804, 4399 | 4457, 4690, 4321 |

Those two changes follow a validator's profile, in which their predecessors were among the largest entries. The first was not measured by itself, and
the second shows no gain here. On four threads, the total CPU time stayed within 5% of what it was.

The gain is less clear on a Zen 5 with a varying load. Elapsed time on four threads went from 638, 1054, 1031 to 669, 905, 995 at ten per request, and from
975, 1730, 1558 to 932, 1562, 1236 at one. The first of these runs had the least load.

## Wrong guesses

Transfers between cores seemed to explain why four threads gain so little, but moving less than half as many bytes of events changed nothing. Timers in
set 2 then divided 986 ns at ten per request into 764 for the rules, 134 for forks, joins and waiting, and 20 for ordering. At one per request, 1,126 ns
were 759, 183 and 109.

The rules' profile is flat: books take about 28%, settlement 17% and the order table 14%, mostly in scattered cache misses. Without any of the
overhead, the rules alone would still miss the aim. Reaching it needs the first option, with new risk rules.
