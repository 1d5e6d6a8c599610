# Where does a point's time go, and what is left to remove?

## The problem

With [the new window](words.md), large requests cost about 600 ns a point without queries, where a prototype had taken 334. The goals were 4 M points/s on three cores, twice ClickHouse's points a CPU-second, and 0.8 M a CPU-second for collectors.

## The budget

These are ns a point over all replicas, with the kernel's part in brackets. Each column is one run on three CPUs of a busy machine, sampled with `perf record -g`, just after [routers began to make the sheets](sheets-from-routers.md).
The last is from later the same day. The floors are estimates, and the prototype had no checkpoints, copies or queries.

- **Sealing:** `--batch 5000 --scattered --meters 3600000 --interval 1500ms --late-window 90s`, 2.4 M points/s.
- **Collectors:** `--meters 12000000 --stores 16 --routers 6 --cpu-each --queries 150`, 0.8 M points/s. It includes the first flush of new meters.
- **Fleet:** `--batch 5000 --meters 40000000 --queries 500` in its heatwave, 4 M points/s with regional ids. It is too short to seal.

| Who | Stage | Sealing | Collectors | Fleet | Prototype | Floor |
|---|---|--:|--:|--:|--:|--:|
| Router | Read the request, and answer it | 22 (17) | 223 (150) | 13 (12) | 26 | 20 |
| | Parse and place | 101 | 148 | 93 | 59 | 45 |
| | Make sheets | 38 | 47 | 38 | | 15 |
| | Calls | 9 (4) | 77 (32) | 10 (5) | 24 | 8 |
| Leader | Check and number | 54 | 135 | 44 | 18 | 15 |
| | Flush | 43 (6) | 116 (22) | 44 (6) | 20 | 10 |
| | Seal | 54 (5) | | | 25 | 25 |
| Leader, follower | Apply, half each | 89 | 146 (30) | 91 | 23 | 20 |
| Follower, spare | Copy files | 38 (36) | | under 10 | | 4 |
| All three | Frames and Raft | 61 (27) | 194 (71) | 28 (10) | 58 with the log | 45 with the log |
| | The log | 29 (18) | 53 (37) | 15 (10) | | |
| All | Go's scheduler and monitor | 47 (34) | 112 (61) | about 20 | 50 | 24 |
| | Queries | | 153 | 62 | | |
| | The rest: the mirror, the autopilot, garbage, sorting new meters | 83 | 225 | about 60 | | |
| | **Sampled** | **668 (176)** | **1,629 (492)** | **521 (101)** | 303 | 231 |
| | Charged by the kernel | 705 | 1,844 | 531 | 334 | |

| For each point | Sealing | Collectors | Fleet |
|---|--:|--:|--:|
| Bytes written to disks | 78 | 50 | 38 |
| Bytes through `read` and `write`, without the router's HTTP | 246 | 191 | 123 |
| Switches of thread, in a thousand | 2.7 | 21 | 2.3 |
| Page faults, in a thousand | 1.2 | 11 | 0.5 |

Three things bind.

- **Instructions.** No function has over 3% but the parser. A core that shares its other thread runs about six instructions a nanosecond, and the compiler uses no vectors. Some 60 loops take 1 to 9 ns each.
- **Waking.** With hardly any points, eight nodes on the beat were charged 397 ms a second, of which sampling saw 220. The rest is 25 µs for each switch of thread, probably the time that an idle virtual CPU takes to wake.
  So collectors' traffic took about as many cores at 0.8 M points/s as at 1.2 M. Those nodes are a tenth busy, and the figure says little about how much they can carry.
- **New meters.** Each costs about 650 ns once: 340 to enter two tables, 255 for the first flush, and 55 for sorting. That is a fifth or more of a run of a minute.

## What was changed

| Change | Gain by itself |
|---|---|
| Routers make the sheets | 780 to 705 ns |
| Copies of runs and blocks leave the page cache as they are synced, unless a repair waits for them | Clearing fresh pages had taken 25 ns a point. With the blocks and the spare's files alone, it fell to under 2. Followers' runs were not timed apart. A new leader's first reads now go to the disk |
| The autopilot walks its tallies, and no longer searches them | 20 ms a second to 10, at 2,000 partitions |
| Points go from a stage straight into their parcels, and are transposed in one loop | 7% of the router's parsing, placing and packing, of which perhaps 2 came from a change that was then dropped |
| Times, partitions and ids are unpacked in fewer passes | Reading a call takes 13 to 24% less |
| [Outlines of the log](start-from-outlines.md) | A start, and nothing while running |

Small gains were timed with both test programs on one CPU at the same time, which gives both the same noise.

## What failed

| Tried | Outcome |
|---|---|
| Leaving trailing zeros in the parser, and removing them by column | About 2 ns at most, for a second path in the encoder |
| Not loading a meter's state and cell ahead when numbers are consecutive, in the hope that the hardware would | 55.9 and 62.8 ns against 55.5 and 56.9 |
| A tournament for merging lists of new meters ("meters: try a tournament for merging lists, and fewer radix passes") | A fifth quicker for scattered ids, and a tenth slower for regional ones |
| Telling that an id is new with no branch on how full its line is | 3% of adding a meter, within the noise |
| CRC-32 with wide vectors, in place of CRC-32C | 29 GB/s against 22, and half as fast on small frames |
| `GOAMD64=v3` | Within the noise on the router |

## What was not built

| Idea | Why |
|---|---|
| A log with no ids | 2 to 5% on loopback, and a lost table would lose points. See [words.md](words.md#ids-numbers-or-both). It would gain more on a dear network with scattered ids |
| A follower that keeps only the meters' times, and makes its rows when it has to lead | About 20 ns, for an estimated half second more at each failover |
| Looking resent points up before the log | It would halve the cost of a resend in other batches, and do nothing for other traffic. Of such a look-up, finding the meter's rank takes a third and reading its rows another |
| Flushing half as often | About 35 ns, but it doubles the replay, and takes 50 B more for each meter |
| A least time between flushes | It would flatter only the runs whose time is sped up, such as that against ClickHouse |
| An inflater of our own | Inflating takes 276 ns a point, the most of any stage for collectors that compress. The library is already the quickest that is well kept |
