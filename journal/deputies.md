# How a thousand nodes talk to control

On 1,000 one-core machines the control leader's process used 22% of a core, but its machine was 60 to 100% busy, from 3,130 messages a second. It lost its leadership five times, three of them while the cluster
formed. The goal is 30% with the messages counted. No separate machines were to be had for this work, so every figure below is simulated or from one machine, and says which.

## What the messages were

I had blamed the reports alone. Counting each member's messages in the simulator showed three more sources.

- **Views.** Each node polls twice a second, which is twice the messages of its report. Nodes that leave the leader all move to the same follower, which handled more than the leader did.
- **The search for a leader.** A report that finds none was tried again every 50 ms, by every node at once. That hits the members just when they hold an election.
- **Forming.** A node that was not ready reported five times a second, even before there was a control group. The leader committed each 20 ms's newcomers, and every node fetched each such revision, and then the records of all groups.

## The options

Simulated, with 1,000 idle nodes: `go test ./internal/sim/trial -run HearsFromFew -nodes 1000 -v`. Each figure is the messages that one member sends and receives in a second.

| | Leader | Busier follower | Before `init` | Worst second of forming | Worst second of an election | MB through the busiest member, to form |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 2,058 | 3,374 | 14,322 | 26,886 | 5,692 | 990 |
| A node with nothing new reports every 5 s | 460 | 3,372 | 14,322 | 26,886 | 4,026 | 990 |
| The followers gather the reports | 104 | 3,111 | 842 | 5,694 | 4,161 | 565 |
| **Deputies**, one for 16 nodes (`72fa4ad`) | **190** | **381** | 842 | 4,832 | 631 to 1,545 | 127 |

The middle two were changes of a few lines, made only to be counted. The last two rows include the cures for forming, below. The election's figure depends on when in a second the leader dies.

**Quiet nodes** got their best case: I only lengthened the period, and did not build the liveness by peers that would have to go with it. Under load nearly every store leads a group, and so has a new load to report each second.
Routers have no peers that could vouch for them, and control's marks would be up to 5 s old.

**Followers** that gather have one core too, and already had the views to serve.

**Deputies** cut both flows, and leave what a report means unchanged. A deputy pays for it, with 90 more messages a second.

## Why a deputy cannot do harm

| Danger | What prevents it |
|---|---|
| A dead or cut-off deputy makes its section look down | It answers a node only once the leader has taken that node's report. Without that answer in 0.7 s the node goes to the leader itself, with over a second to spare |
| A paused deputy wakes, and passes on old reports | The leader takes a passed-on report only for a node that is up, on its recorded disk, and only if it is later than the last. Joining, returning and a new disk are always first-hand |
| Marks are lost or late | Every report is still sent each second, and its mark is kept even if the rest is refused. It arrives 0.1 s later, so a dead store is noticed 0.1 s later too |
| A store's view goes stale | It polls control once its deputy fails a report or a poll, or the horizon is overdue. Routers never take views from a deputy |

I considered one-way reports, with the leader asking any node that falls silent. A node that wrongly believes it is heard then has no way to find out, so I kept the answer.

A section reports at one moment of the wall clock's second, so that one bundle a second is enough. Wrong clocks make more bundles, up to ten a second for a section, and do nothing else.

An ordinary trial is too small to have deputies, except a crowded one with 15 routers. So I also ran the trials with `sectionSize` set to 3: 1,500 ordinary, 1,200 restful and 600 crowded seeds. None failed. `TestPlantedSmallThresholdsBreakNothing` now does the same.
With the fallback removed, or the rule for old reports, the tests in `deputies_test.go` fail.

## Forming

A node now reports only once control has committed something. After a failed attempt it waits 250 µs for each node of the cluster, and the leader gathers newcomers for longer as there are more.
Forming takes longer for it: 2.3 s in place of 1.0 s in the simulator, where messages cost nothing. All nodes still join within one second, which is the 4,832 above.

## On one machine

300 processes with one thread each, 600 partitions, 30,000 points and 50 queries a second, under `tools/scale/run.sh` and `survey.sh`. The leader had a CPU to itself. Old and new took turns, three runs each. All audits were clean.

| | Before | With deputies |
|---|---|---|
| Leader, messages/s | 705, 712, 716 | 153, 147, 145 |
| Leader, % of a core | 4.2, 4.8, 4.2 | 2.7, 2.7, 2.9 |
| Busier follower, messages/s | 727, 691, 834 | 151, 138, 170 |
| Busiest store, messages/s | 117, 118, 116 | 209, 208, 210 |
| CPU-seconds of the three members, to form | 1.2, 1.7, 2.2 | 0.4, 0.7, 0.7 |
| Seconds to form | 2, 4, 4 | 5, 4, 5 |

A further run with deputies, which was being profiled, had the leader at 4.0%. The autopilot was the largest part, so at 1,000 nodes it now thinks once a second, not twice. That delays its answer to a heatwave by a quarter of a second on average.

## What is not known

**The goal is not shown to be met.** On the real machines a message cost 0.12 to 0.25 ms outside the process. About 400 a second, with that run's queries, would cost 5 to 10% of a core. With the process at two thirds of its 22%, that
comes to 20 to 25%. It is an estimate.

A read that reaches past the horizon still costs the leader up to six messages. In the benchmark 7% of the queries do. If all 500 a second did, the leader would be as busy as before.
