# Why had writes become dearer, and what does the release cost?

## The 5% that nobody could find

Calm large requests cost [4.4 to 5.0% more](passes.md#against-the-last-release) than in `4c6f07b7`. A table of two profiles by package had shown nothing, since the cost was spread over the kernel, the runtime, runs and blocks.
A table by caller showed it at once: `applySought`, which looks points up in files, had 2,746 samples of 67,000, and none in the old build.

A new meter had been made to take its step from its second point, and to leave no gap until then. That suits a fleet that reports seldom. But the second point of a meter whose reports come late
can leap minutes ahead, and all the points within that leap were then suspects. The bench has 1.5% of such meters, and every meter is new in a short run. A cluster would have paid it for a late window after such meters first came.

| Option | Verdict |
|---|---|
| Guess a short step for every new meter, as before | Not built. With short windows that took 30% of a store |
| Guess the table's usual step | Not built. It is unknown in the first interval, when the whole fleet is new, and costs a branch on the usual path |
| Guess a short step while records of gaps are free | Not built. A slow fleet would take all the records, and push the late meters into panels |
| **Guess it for a meter whose first point is well behind those that came with it** | Kept (`c8771125`). It adds nothing to the usual path |

With three builds side by side, 20 million meters and a busy machine, in one run:

| | `4c6f07b7` | Before | After |
|---|--:|--:|--:|
| Thousand points a CPU-second | 1,087 | 1,049 | 1,088 |
| Samples in `applySought`, of about 50,000 | 0 | 2,251 | 76 |

The [busier stores of the restart case](replay-after-a-stop.md) have the same new and late meters, so this may be their cause too. That case was not run again.

## The gate as data goes cold

Seals and merges of blocks begin at a different time in each group. Handovers and joins of cold segments fall due in all at once. Each store then took all the time that its own live work left,
and three stores on four cores left the router to wait for the kernel's turns. These jobs have a day, and need minutes. So in the first half of their time they now take a seventh of a core,
unless an import or a further handover waits (`2d324e16`).

| One pair of sped-up runs of `tools/steady`, side by side on one disk | Before | After |
|---|--:|--:|
| Worst p99 of a window, ms | **294** | 221 |
| p99 of the whole run, ms | 155 | 130 |
| Most cores in 10 s, of 4 | 3.94 | 3.68 |
| One meter's read, p99 in ms | 56 | 42 |
| A query's processor time, ms | 1.55 | 1.29 |

An earlier pair, on a crowded machine, told nothing: a stall of the shared disk gave both a p99 of 5 s.

The price is that a day stays on the disks for some hours more, and that a purge may wait seven times as long for the step of a join that is under way. With a hot retention of minutes nothing rests, so the simulator's trials do not draw this.
Staggering the groups would have moved the time at which data goes cold, on which readers rely. [Resting only while neighbours are busy](passes.md#what-lost-or-was-not-built) had lost before.

## Unusual points

| Stores' time for a point that is | ns | In fresh points |
|---|--:|--:|
| Fresh | 352 | |
| Resent whole; at once in other batches | 180; 230 | 0.5; 0.7 |
| Resent after a flush | 1,688 | **4.8** |
| New, between flushed points | 1,935 | **5.5** |
| An hour late | 1,554 | **4.4** |

That is one run of [recall's method](recall.md#measured) on a busy machine. It crossed a seal, so its look-ups went to an early block. A block recalls one meter at a time, where a run recalls a page, and that is why the two middle rows exceed the earlier 2.7 to 3.8.
Recalling a whole block would take 1 GB for a group of the target fleet.

Four fifths of a late point is the leader's comparison, in which no function has a tenth. Reusing its memory gained nothing: 1,134 and 1,101 ns before, 1,123 and 1,134 after (`ef49f239`, removed again).

Senders with four batches open, whose retries overtake each other, were offered twice the capacity for 15 s. They stored 0.96 of the capacity until they had caught up, but only 0.59 in the worst 5 s.
Look-ups in files were a tenth of Apply, so they do not explain that dip.

## The goals

| Measure | Measured | Goal | What binds | What was tried |
|---|---|---|---|---|
| A pool of connections against their own | 1.05, in [one earlier run](pools.md#what-it-gained) | 0.95: met | | Counting the senders |
| The number, with every stage | 971,000 a CPU-second before these changes. Only the sped-up run was repeated, and it now meets every gate | 1.0 M a core, and then 1.33 M: **missed** by 3 and 27% when last measured whole | No function has 2% but the runtime's scheduler. The kernel has 23% | [Fewer passes](passes.md), and the two changes above |
| Each stage against its floor | 1.2 to 9 times | Twice: **missed** | The same. Uploads and summaries are furthest, at 9 and 7 | The same |
| An uncached small query | 1.29 ms | 0.8: **missed** by 60% | A page of each file of its time, and 0.6 ms of calls | [Three attempts](small-queries.md) |
| 40 million meters' collectors on 24 cores | 446,000 to 728,000 | 700,000: met on a quiet host, and **missed** by 15 and 36% on a crowded one | System calls and wake-ups, with about a third | [Pools](pools.md), shuffled lines |
| Against ClickHouse | 1.1 to 1.2 times; 1.5 in a larger trial | Twice: **missed** by 25 to 46% | Parsing text, and three synced copies, which ClickHouse is spared | Nothing for this alone |

## The runs

The number was not timed against `4c6f07b7` in alternating runs, so the one run above is all that shows the 5% gone.

**Collectors.** These ran alternately for 61 s, at `411e0bda`, with pooled connections and shuffled lines. Every audit was clean. The last pair is the only one from which the host took nothing.

| | `4c6f07b7` | Now |
|---|--:|--:|
| Thousand points a CPU-second | 348, 387, 463 | 446, 594, 728 |
| Worst p99 of a window, ms | **680, 264**, 131 | **1,691**, 176, 130 |
| Median wait, ms | 152, 37, 21 | 103, 70, 65 |
| Seconds that the host withheld | 718, 439, 2 | 468, 25, 0 |

**The baseline.** These ran alternately for 36 s, at `c8771125`, with both rows at once on separate cores. Every audit was clean.

| Thousand points a CPU-second | `ace122f` | Now | Worst p99 before, ms | Now |
|---|--:|--:|--:|--:|
| 12 million meters' collectors, on 22 one-core nodes | 93, 91, 91 | 484, 444, 468 | 152, 146, 131 | 120, 139, 120 |
| Large requests with scattered ids, sped up so that they are sealed | 229, 235, 239 | 800, 698, 755 | **4,823, 5,880, 4,267** | 96, 103, 68 |

**ClickHouse** 26.7 ran beside Wattshed, each on four cores of its own, [as before](earlier-figures.md#beside-clickhouse), at `c8771125`. A time limit of the script ended two of Wattshed's three larger trials before their report.

| | 600,000 meters: Wattshed | ClickHouse | 1.5 M: Wattshed | ClickHouse |
|---|--:|--:|--:|--:|
| Thousand points a CPU-second, while writing | 1,430, 1,225, 1,276 | 957, 814, 885 | 1,607 | 858, 851, 826 |
| The same, with sealing | 1,040, 939, 937 | 920, 767, 867 | 1,212 | 802, 823, 803 |
| The fleet's load by 5 minutes, ms | 2 to 3 | 128 to 159 | 69 | 253 to 282 |
| The same by a step that needs a scan, ms | 72 to 95 | 115 to 119 | 208 | 224 to 237 |
| The latest reading of every meter, ms | 260 to 299 | 601 to 1,225 | 673 | 1,592 to 2,526 |

**VictoriaMetrics** 1.151 had [the same trial as before](promql-on-the-stores.md#beside-victoriametrics), at `62f5489f`, on a busy Intel machine. Both were restarted between the writes and the queries, and every answer agreed.
Figures are milliseconds of processor time, the median of three rounds.

| Query | Wattshed | VictoriaMetrics | Ratio | Before |
|---|--:|--:|--:|--:|
| One meter | 0.8 | 0.2 | **3.4** | **2** |
| 8 meters | 3.2 | 0.4 | **7.3** | **5.7** |
| 500 meters | 52 | 20 | **2.6** | **2.2** |
| The last point of all | 370 | 1,054 | 0.35 | 0.14 |
| The fleet's mean by 5 minutes | 4.3 | 2,224 | 0.002 | 0.02 |
| A threshold | 1,027 | 1,324 | **0.78** | 0.37 |
| The top ten | 924 | 1,268 | **0.73** | 0.40 |
| The mean of means | 1,188 | 936 | **1.27** | **0.52** |
| The greatest deviation | 1,433 | 1,066 | **1.34** | **0.63** |
| A feeder, by prefix | 22 | 9.8 | **2.2** | **0.64** |
| A pattern | 76 | 9.4 | **8.1** | **3.3** |
| The median now | 150 | 827 | 0.18 | 0.09 |

Wattshed's scans took twice as long as in the earlier trial, and the peer's did not. I did not find out why. The machine differs, and here the autopilot had split the fleet halfway through its history, so that one store did half the work.
On 13 minutes of new data, the mean of means took 293 and 196 ms with the earlier trial's build and 269 and 309 with this one. That rules out twice, but not a smaller loss.

## The whole steady state, at the end

One run of `4694663c` on a quiet machine gave **938,951 points a CPU-second,** or 1,065 ns a point, where `0c01f0b0` had given 971,000 and 1,030. The heatwave thus needs 4.25 cores. No baseline ran beside it.
The fleet's run had a worst p99 of 142 ms, and a query cost 0.68 ms. The sped-up run had a clean audit, but **a worst p99 of 903 ms,** and a query cost 1.83 ms. So the 221 ms [above](#the-gate-as-data-goes-cold) did not repeat. Neither difference is traced.
The dearest stages were queries (230 ns a point), the router (197), summaries (109), sealing (95) and applying (89).
