# Which of a point's passes can be made fewer, or smaller?

## The problem

A point is written to the log, a run, a block and a summary, and copies of each cross the network. On one-core machines with a late window of 3 minutes, stores were 81% busy before the heatwave,
and sent 121 bytes for each point that they led. The plan was to count each pass, and then to skip or fuse the largest.

## The count

`tools/steady` now counts the bytes of each kind of file. `-only short -scattered -batch 0` has the windows of `tools/scale/main.plan`, collectors and serial numbers. Each row is one run, and bytes are for a point on all three replicas.

| Run | Flush and upkeep, ns | Runs | Histories | Blocks | Uploads | Written to disk |
|---|--:|--:|--:|--:|--:|--:|
| Default windows, large requests | | 11.1 | 0.6 | 20.7 | 7.8 | 67 |
| Short windows | 349 | 17.6 | 17.6 | 28.8 | 9.8 | 128 |
| Steps are learnt at once, and panels worked on by the word (`c17c0890`) | 292 | 17.6 | 17.6 | 28.8 | 9.8 | 128 |
| A flush waits for two points a meter (`011fe1e0`) | 122 | 13.1 | 5.3 | | | 111 |

So the largest pass was not over points at all. **A flush costs by the meter,** and with a short window it came once for each point of a meter, or more often. The history that it saves was as large as the points.

Nearly every meter also had a record of gaps. A new or loaded meter assumed a step of 16 ticks, which a short window makes less than its interval, so each of its points opened a hole. On separate machines that took 30% of a calm store's time.
A meter now takes its step from its second point, a checkpoint saves the usual step, and meters that report seldom keep no gaps.

A large table passes its turn to flush until it has two points a meter, a cut is due, or 45 s have gone. The price is that a replay with short windows may be as long as one with the default.
Meters that report every 15 minutes gain with the default windows too: in `BenchmarkSealing -interval 15m`, a flush fell from 3,078 to 759 ns a point, and the bytes written from 177 to 50.

These are a calm store on a one-core machine, in one run before and one after. Other changes came in between.

| | Sent, B for a point that it led | Flush | Upkeep | Idle |
|---|--:|--:|--:|--:|
| Before | 136 | 5% | 11% | 29% |
| After | 71 | 0.7% | 2.8% | 47% |

## Smaller changes

| Change | Before | After | Method |
|---|--:|--:|---|
| A small parcel's digest is taken a column at a time | 81 ns | 57 | `BenchmarkStages/collectors`, the best of 8 |
| A history shows each meter as it was at the freeze, so a replay looks up no later point | 240, 309, 314 ms | 2.1 to 2.8 | Replay of 30,000 points that came during a flush of 2.5 million meters |
| The groups that a store leads share its room for vacancies | | | Not timed |

[Recall](recall.md#late-points-again) has the changes for late points.

## Against the last release

Calm large requests had seemed to cost 7% more than at `4c6f07b7`. These are millions of points a CPU-second from `wattshed bench --meters 30000000 --batch 5000 --heat-for 0s --duration 60s`, on a quiet machine.

| How | `4c6f07b7` | With the stale `default.pgo` | With a new one |
|---|--:|--:|--:|
| In turn, at `a015c549` | 1.28, 1.40, 1.25 | 1.26, 1.37, 1.18 | |
| All three at once for 50 s, at `0c01f0b0` | 1.071, 1.200, 1.220 | 1.024, 1.145, 1.166 | 1.024, 1.148, 1.159 |

Runs in turn differ by 11 to 16% for one build, and from their medians I wrongly concluded that the loss was 1.4%. Runs side by side share the host's moods, and show **4.4 to 5.0%**, against a limit of 3. The new profile gains nothing.
In the third round all three missed the gate, with a p99 of 289 to 351 ms. These runs are short, so nearly a third of their points are a meter's first.
I did not find one cause. In `perf` profiles of a pair that differed by 4.2%, the kernel and the runtime each rose by 0.7% of the whole, and no package by over 0.4%. The table of meters fell by 1.4%.

Memory rose from 251 to 264 B a meter. The bound of filed times takes 2 B on each of two replicas, and lay on the heap, where the collector doubles that. It now lies outside, and memory is 256 to 258 B against 250.

## The steady state

One run of `tools/steady` on four cores of a quiet machine, at `0c01f0b0`, in ns a point. The sum was 1,042 before, so with the default windows and large requests nothing measurable was gained.

| Stage | Cost | Floor | Stage | Cost | Floor |
|---|--:|--:|---|--:|--:|
| Router | 198 | 77 | Merges of blocks | 72 | 18 |
| Leader's check and numbers | 65 | 15 | Copies | 35 | 15 |
| Raft and the log | 31 | 20 | Uploads and the cold store | 53 | 6 |
| Network between nodes | 46 | 25 | Summaries and their merges | 76 | 12 |
| Apply, twice | 128 | 20 | Scrubs | 1 | 5 |
| Flush and checkpoint | 39 | 10 | Queries | 165 | 75 |
| Seal, with layers | 95 | 25 | Runtime, control and other | 25 | 24 |
| | | | **Sum** | **1,030** | **347** |

The whole fleet's heatwave passed at 3.99 million points a second, with a worst p99 of 111 ms. The sped-up run missed its gate at 481 ms, near its end, when all four cores were busy.

## What lost, or was not built

| Option | Verdict |
|---|---|
| Upkeep rests while other processes fill the cores | **Lost** (`68751685`). In one pair of runs side by side, the longest wait as data went cold was 272 ms without it and 760 with it. The two runs shared a disk |
| Pack ids in blocks, or keep them in a roster | It would save 3 to 6% of the bytes, for a new format |
| Leave ids out of the log, where they are 8.5 of about 20 B | A [resting replica](resting-replica.md) would need the table of meters, which is what it saves |
| Seal straight from runs' words, without columns | 13 to 40 ns by the profile, for a second coder |
| Flush every 90 s, or give followers no memtable | Failover would be slower |
| `GOAMD64=v3` | No gain |

With the default windows the profile is flat, and I found no pass whose removal gives the third that 1.33 million points a core need. The next to try are a denser history, and recall in the order of numbers.

## Wrong guesses

- That the bytes were copies of runs and blocks. Half of the excess was histories.
- That a Go profile can compare two builds stage by stage. Its samples come every 10 ms and so keep step with the routers' beat. It showed the leader 44 ns dearer and Apply 36 ns cheaper, where neither had changed.
