# What holds writes up on one-core machines, with the new window?

[The questions](thousand-processes.md#questions-for-separate-machines) were written before the first run. Every server had a virtual machine of one core, and traffic went through tunnels that use that core.
Hosts differ between runs and within one: a few lose 25 to 50% of their time to others. So only runs on the same machines compare changes. Every audit that finished was clean.

## Twenty-six minutes with faults

A late window is one of 156 whose p99 is over 250 ms.

| Plan | Commit | Late windows | Median window | Worst | Longest wait | One meter's read, p99 | Failed queries |
|---|---|--:|--:|--:|--:|--:|--:|
| `heat.plan` | `9e2c15d` | 36 | 205 ms | 5,990 ms | 7.6 s | 5.3 s | 8 |
| `heat.plan` | `1f376c8` | 1 | 91 ms | 270 ms | 1.5 s | 29 ms | 0 |
| `heat-scattered.plan` | `1f376c8` | 15 | 134 ms | 769 ms | 2.9 s | 57 ms | 0 |
| `heat-collectors.plan` | `1f376c8` | 7 | 193 ms | 437 ms | 1.3 s | 12.4 s | 1,154 |

The first run had two stores and a router at half speed, and the second had none, so the hosts explain part of the gain. The second run's late window is that of the stolen processor.
Nine of the third's came before any fault. The collectors' came at the pause and during the refill, which took 67 s. The second run's took 27 s.

The first run showed these faults.

| Seen | Cause | Cure |
|---|---|---|
| A slow router made most of the late windows | Each router sent 23 MB/s, at 49 B a point | [Sheets from routers](sheets-from-routers.md), which left 4 MB/s. A run of 100 s on the same machines then had a median window of 126 ms |
| A paused store's return cost 2.6 s | Its leader sent it 76 MB/s, which filled the link while the processor had room | [Pacing by the link](uplink.md) |
| 16 handovers in 12 minutes with no fault | A slow store seems at ease once it leads nothing, so it was given its group back | It now gets one only if it would stay less busy than the giver. Our first rule applied to all stores, and one that came out of maintenance never led again |
| A death cost 7.6 s, with refusals | One slow store won both groups, and counted as overloaded, which moved nothing | Relief of a strained node |
| The replacement founded three groups and took two healthy replicas. The dead store's went to busy stores, and one moved again | The newcomer was put to work during the minute before repair | It is kept free for that repair. That leaves three copies in place of six, and no new group or scheme |

**A wrong guess.** I took stolen time for long stalls, and planned to have nodes report those. A probe that slept 100 ms at a time was never over 70 ms late. The time goes in small pieces, so such a host is simply a slower machine.

**Small reads starved** on stores with no idle time, in the first and the last run. [They have since been given a larger share](fair-reads.md), which [ended that](last-runs-at-scale.md).

A kill of every node for 2 s, with scattered ids at `dd34daa`, cost waits of 15 s. That was before [starts from outlines](start-from-outlines.md).

## Why scattered ids waited 110 ms

The first runs left a question that one machine cannot answer, since its waits are a third of these: with stores only 38% busy, which stage makes the median 114 ms?
A build that timed each stage ran for 110 s at a time, on one set of 24 servers.

A call took 20 ms, and 70 at p99. But points waited up to 80 ms for their call, because some store had asked for every second beat. A store did that from 45% busy until it fell below 25%. With scattered ids, one such store delays every request.

| Run, in order | Median | p99 | Late windows of 9 |
|---|--:|--:|--:|
| As it was | 104 ms | 308 ms | 3 |
| A busy store does not ask | 70 | 167 | 0 |
| The same, and background work leaves 40% idle in place of 15% | | Worst window 760 | |
| As it was | 110 | 266 | 4 |
| A busy store does not ask | 108 | 378 | 5 |
| As it was | 121 | 314 | 6 |
| A busy store does not ask | 107 | 287 | 3 |

The second run looked like the cure, and the repeats showed that it was half of one. In those a slow host lost its group, and a store that led two then passed the limit of 400 calls a second.
So a store now counts each caller once in a beat. The long run after that had a median of 61 ms, on other hosts. The third run lost a report, because I stopped its servers during the audit. More idle time did not help.

## 250 million meters on 198 machines

`next.plan` ran although `heat.plan` had not passed, since a zone's cut and return is a question of its own. A zone was cut off for 30 s at 25 million points a second.

| Commit | Stores + routers | p99 before the cut | The cut | While it lasted | The return | Longest wait |
|---|---|--:|--:|--:|--:|--:|
| `ac1fd16` | 135 + 60 | 177 to 205 ms | 3.7 s | 4.4 to 4.7 s | 17.7 s, and late to the end | 23.6 s |
| `ebe21ea` | 120 + 75 | 113 to 132 ms | 981 ms | 104 to 134 ms | 516 ms, for one window | 3.4 s |

The first run had too few routers, which was my mistake: a machine that reports 70% busy is full, since its host takes the rest. It also showed two faults that [no rehearsal had](zone-cuts.md).
Sixty routers asked each member of a quiet group who leads, 20 times a second for each group. Those packets filled its core, so the group stayed quiet and held one election after another. And routers that were cut off stayed busy, probably with requests that clients went on sending.

### Scattered ids

167 million meters, or two thirds of that rate, on 120 stores and 75 routers. **Every run carried the load, and none met the gate.**

| Run | Median | p99 of each 10 s |
|---|--:|--:|
| `ac1fd16`, timed | 180 ms | 403 to 928 ms |
| `ebe21ea`, timed, on other hosts | 124 | 283 to 400 |
| The same, calling relays 20 ms before the beat in place of 10, and only then | 147 | 289 to 457 |
| The same, calling them only 10 ms before, and passing on what misses the beat 10 ms after it | 116 | 268 to 353 |
| `ebe21ea` through a cut zone | 140 | 311 to 682, and 1,543 at the cut |

Both options are in `3481523`. The second saves a fifth of the calls to relays, but its gain in waits is within what hosts vary, so it was not kept.

What binds is that a request waits for the slowest of 8 relays and 120 groups. A call to a group takes 14 ms, but 67 at p99 and 167 at p99.9, and a request's p99 is about a call's p99.99.
The slow calls are spread widely. In the first run, leaving out the 12 worst stores would have taken the p99 of the slowest group only from 238 to 158 ms. So moving leaderships cannot cure it. Fewer, larger stores would.

## Not run

`full.plan`, since the scattered runs have not passed.
