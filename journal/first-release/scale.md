# Benchmarks: scale

Each node has a virtual machine of its own, with one AMD EPYC core and 4 GiB. Further machines generate the load. Traffic has no TLS, and passes through
tunnels that use the nodes' own cores: receiving takes a router more time than its own process does. "Busy" is a machine's share of its core, with all that included.

**The machines differ.** Of 997, the busiest was 3.6 times as busy as the median of its role, the busiest 3% at least 1.9 times, and the idlest tenth at most 0.7 times. Some of that is unequal load.
The slowest machine sets the p99, so one run can differ much from the next. Each row below is one run.

## The highest passing load

![Points a second for each node, at 13, 52 and 200 nodes](scale.svg)

`step.plan`, with 2,000 partitions and default settings: 30 s of the usual load and then 30 or 40 s of heatwave. The first 20 s, when every meter is new, are not judged.
So these runs flush but do not seal. Three of the stores are also control. The slowest 3% of the machines were left out, except where a row is marked †. All audits, of 0.2% of the meters, were clean.

| Ids | Stores + routers | Heatwave, points/s | For each node | Worst 10 s p99 | Worst at a cutover | Result | Busy: stores, routers (median, and most) | Commit |
|---|---|--:|--:|--:|--:|---|---|---|
| Regional | 9 + 4 | 2.19 M | **168,000** | 171 ms | | Passes | 63, 72%; 78, 78% | `b1fb2eb` |
| | 9 + 4 † | 2.19 M | 168,000 | 215 ms | | Passes | 63, 80%; 75, 83% | `c3a0c42` |
| | 9 + 4 † | 2.39 M | 184,000 | 414 ms | | Misses | 64, 75%; 82, 87% | `c3a0c42` |
| | 9 + 4 | 2.49 M | 191,000 | 533 ms | | Misses | 68, 80%; 72, 81% | `b1fb2eb` |
| | 33 + 19 | 8.98 M | **173,000** | 145 ms | 127 ms | Passes | 49, 77%; 56, 78% | `e877107` |
| | 33 + 19 | 9.57 M | 184,000 | 454 ms | 494 ms | Misses | 56, 91%; 67, 93% | `b1fb2eb` |
| | 126 + 74 | 21.9 M | **110,000** | 148 ms | 150 ms | Passes | 43, 70%; 47, 60% | `b1fb2eb` |
| | 126 + 74 | 26.7 M | 134,000 | 231 ms | 306 ms | Misses at a cutover | 49, 73%; 54, 77% | `b1fb2eb` |
| | 126 + 74, with 37% of the meters in the heatwave | 31.0 M | 155,000 | 675 ms | 463 ms | Misses | 52, 81%; 64, 86% | `b1fb2eb` |
| Scattered | 9 + 4 † | 1.30 M | **100,000** | 188 ms | | Passes | 77, 85%; 55, 64% | `c3a0c42` |
| | 9 + 4 † | 1.50 M | 115,000 | 251 ms | | Misses | 76, 86%; 62, 71% | `c3a0c42` |
| | 36 + 16 | 3.59 M | **69,000** | 193 ms | | Passes | 43, 60%; 47, 68% | `e877107` |
| | 39 + 13 | 4.39 M | 84,000 | 757 ms | 660 ms | Misses | 45, 63%; 69, 98% | `e877107` |
| | 150 + 50 | 5.99 M | **30,000** | 221 ms | | Passes | 28, 51%; 53, 76% | `e877107`, in teams |
| | 126 + 74 †, with relays that were given up after 200 ms | 9.97 M | 50,000 | 1,238 ms | 1,241 ms | Misses | 51, 97%; 66, 90% | Just before `e877107` |

**The goal is missed.** A node among 200 should carry 80% of what one among a dozen does. With regional ids it carries 65%, and with scattered ids 30%.

- The steps are coarse, and these loads do not always pass. Two earlier runs on 13 nodes, with two slow stores among them, missed at 161,000 and 169,000.
- With regional ids, a point costs no more at 200 nodes: 455,000 points a CPU-second, against 423,000 at 13 nodes. The run stops at its slowest stores while the median is half idle.
  The cutovers are the autopilot's, which moves load off those stores, and so their waits are those stores' waits.
  These builds did that from 65% busy. The present one waits for 90%, and has not been run at this size.
- In these builds the stores also had unequal work. Of 126, 23 kept three replicas awake and 23 only one. Control now spreads the [spares](../../docs/architecture.md#replica-groups) evenly, which has not been measured at this size.
- With scattered ids every request waits for the slowest of all groups, and passes a relay. The [journal](../fan-out.md) compares the ways to fan out.

## The fewest nodes for the fleet

40 million meters with regional ids, whose heatwave is 4 M points/s. The goal is 32 nodes.

| Stores + routers | Run | Commit | p99 of each 10 s in the heatwave | Stores busy (median, and most) | Result |
|---|---|---|---|---|---|
| 15 + 9 † | A step of 80 s, with 50 queries a second | Just before `e877107` | 122 to 135 ms | 57, 68% | Passes |
| 12 + 9 | A step of 60 s | `e877107` | 245 to 448 ms | 69, 91% | Misses |
| 15 + 9 † | 11 minutes that seal, with `--late-window 5m` and 500 queries a second | `739f257` | 635 to 5,162 ms | 90, 98% | Misses |
| 21 + 11 † | 340 s that seal, with `--late-window 3m` and 500 queries a second | `739f257` | 218 to 730 ms, and at most 151 ms before it | 70, 93% | Misses |

**The goal is missed, except in a short run.** With sealing and the full query load, 32 nodes store every point of the heatwave but miss the gate, on their slowest stores' cores. How many more would pass is not measured.
A short late window flushes three to five times as often as the default, so those two runs err on the hard side. The steps above leave out the same work, so expect less than their figures. All four audits were clean.
A run of 23 minutes on 15 + 9 with the default late window, at `c3a0c42`, had waits of 72 s, under [an autopilot rule that is gone](../scaling.md#relief-that-made-things-worse). It has not been repeated.

## A thousand machines

`full.plan` at `b1fb2eb`: 3 control members, 900 stores, 60 routers, 36 generators and a cold store with 8 cores, in three zones. No machine was left out.
40 M meters in 2,000 partitions sent 1.47 billion points in 330 s, about 40,000 a second of them late, beside 500 queries a second. Data went cold after 2 minutes. There were 45 cutovers, 15 of them
requested and the rest the autopilot's. Every point was acknowledged.

| Goal | Result | |
|---|---|---|
| The cluster forms within 60 s of its processes starting | 44 s | Met |
| A scheme reaches all routers within 1 s | 28 of 29 within 850 ms, and one in 1,027 ms. The other 16 were made while a router was paused or cut off | Missed once |
| p99 under 250 ms outside the faults | 56 to 234 ms, but 261 ms as the heatwave began, and up to 757 ms when the fleet tripled | Missed |
| Back under that within 10 s of each fault | Yes, except for the zone | Missed for the zone |
| The control leader uses under 30% of a core | Its process used 22% under load, but **its machine was 60 to 100% busy** | Met only for the process |
| The audit finds nothing lost, doubled or misplaced | Nothing in 0.1% of the meters. The planned 2% could not be read | Met only for that sample |

| From second | Event | p99 of each 10 s, in ms |
|--:|---|---|
| 20 | 2.7 M points/s | 122, 131 |
| 40 | The heatwave begins: 4.0 M/s | **261** |
| 50 | A router is paused for 30 s, across four cutovers | 234, 128, 88, 107, 72 |
| 100 | The control leader is killed, and returns after 20 s | 102, 64, 60, 60 |
| 140 | 10 stores are killed, and their 30 replicas rebuilt | 81, 56, 63, 60, 63 |
| 190 | A zone is cut off. The cut took until about second 220 to reach every machine | 219, **1,582, 2,729, 1,180**, 62, 62, 56 |
| 260 | The zone's machines are reachable again | **429** |
| 270 | The whole fleet triples: 8.0 M/s | **553, 292, 757**, 190, 219, 224 |

**The audit** was to read 2% of the meters, and only one generator of 36 finished. Half were stopped because control did not answer, probably since they all kept asking for its status. It now paces those answers, which has not been tried at this size. The others' reads overloaded the cold store's
machine, which also ran out of open files. `wattshed bench audit` then read 0.1% of the meters: 1,466,732 points of 39,907 meters, all in summaries by then, and all right. The first attempt had found
22.6 million points in their right partitions on 265 replicas. The queries during the run checked another 20.3 million.

**Queries** had a median of 12 ms for one meter, and a p99 of 2.8 s. The zone's outage and the one cold store both delayed them, and 2 failed.

**Control** lost its leader three times while the cluster formed and twice at 8 M points/s. Writes did not depend on it. That build had no [deputies](#idle-nodes), and the present one has not been run on separate machines. At this size, give control members two cores or more, and use a real S3 service.

| Under load, the median node | Process, % of a core | Messages/s | Connections | Resident MB |
|---|--:|--:|--:|--:|
| Store, among 273 nodes | 6.2 | 223 | 118 | 107 |
| Store, among 963 | 4.3 | 152 | 102 | 65 |
| Router, among 963 | 6.4 | 183 | 1,471 | 58 |
| Control leader, among 273 | 8.9 | 816 | 273 | 118 |
| Control leader, among 963 | 22.3 | 3,130 | 964 | 182 |

## Idle nodes

Processes with one thread each, all on seven CPUs of one busy machine, over loopback, at `e59fa5e`. Each figure is from one run of `survey.sh` over 20 s. For stores it is the median, and then the highest.

| Nodes | Store: % of a core | messages/s | connections | MB | Control leader: % of a core | messages/s | connections | MB |
|---|---|---|---|---|---|---|---|---|
| 15 | 0.5, 0.5 | 86, 106 | 6, 7 | 25, 25 | 0.7 | 88 | 14 | 26 |
| 100 | 0.5, 0.7 | 86, 176 | 6, 21 | 25, 26 | 0.9 | 78 | 99 | 27 |
| 300 | 0.5, 0.8 | 86, 177 | 7, 28 | 26, 28 | 1.8 | 102 | 299 | 33 |

An idle store's cost is flat, and under the goal of 2%. The busiest are [deputies](../../docs/architecture.md#reports-and-deputies), with a connection to each of 15 other nodes. Any store has 4 connections to its groups' members,
up to 3 to control, one to its deputy, and up to two for each router that has called it.

These are the messages a second in a **simulated** idle cluster of 1,000, from `go test ./internal/sim/trial -run 'HearsFromFew|CostsDoNot' -nodes 1000 -v`:

| Node | Messages/s |
|---|--:|
| The control leader | 190 |
| The busier control follower | 381 |
| The busiest control member, in the worst second of forming | 4,832 |
| The busiest of 60 routers, for [pledges](../../docs/architecture.md#how-a-threshold-is-chosen-agreed-and-published) while control is away | 470 |

A query that reaches past the horizon costs the leader up to six more.

## An overloaded router

One router at `f0193be` was offered 1.2 M points/s for 20 s, which is well beyond it, and then 400,000. Until the backlog had gone it stored 490,000 to 890,000 a second from 640 connections. From 2,000
it stored 16,000 in the first 10 s, 259,000 in the next, and then 500,000 to 620,000. Some batches were still refused when the client's 30 s ran out. The [journal](../saturated-router.md) has the method.
A router now serves the oldest batch first, which has been [measured only on one machine](traffic.md#overload).

## Rolling restart

`restart.plan` at `cbb39fb`, on 9 stores and 3 routers at 798,000 points/s. Every point was stored, and the audit of 1% was clean.

| Restarting | Worst 10 s p99 | |
|---|---|---|
| Each store in turn | 193 ms | In a run just before, each was ready 5 to 9 s after its turn began |
| Each router in turn | **530 ms** | Clients sent 2.0 M of 112 M points again, as they must when a port is closed. Another 115,000 were answered `overloaded` first, which misses the goal of no refusal |

In that build, collectors that left a router never returned to it. They now do, which has been measured **only on one machine**.

There, each of 3 routers was pinned to one CPU, which it shared with a busy loop in place of the tunnel. 4 stores had a CPU each, and their data in memory. 252 connections sent
2.8 M points/s with gzip, of which one router can take about 2.3 M. A router was restarted every 10 s, and stayed down for 2 s. The load balancer was HAProxy 2.6, dealing TCP connections in turn,
with a check of `/ready` each second and two to change its mind. Each cell has three alternating runs; the last two of `b3d7aa9` also had `8225af6`.

| Collectors | Commit | Worst 10 s p99, ms | Longest wait, ms | Points sent again, thousands | Of those, `overloaded` | Busiest router, M/s |
|---|---|---|---|---|---|---|
| List the routers | `ab5e4a6` | 168, 185, **288** | 230, 285, 1,078 | 2,233, 2,288, 2,563 | 241, 241, 562 | 2.4, 2.2, 2.3 |
| | `b3d7aa9` | 112, 150, 95 | 170, 196, 158 | None | None | 1.6, 1.5, 1.5 |
| Behind the load balancer | `ab5e4a6` | 203, 141, 159 | 3,077, 3,113, 3,057 | 35, 10, 20 | None | 1.9, 2.0, 2.0 |
| | `b3d7aa9` | 91, 227, 195 | 140, 302, 250 | None | None | 1.8, 1.9, 1.8 |

**On one machine the goal is met, if the other routers have room.** Connections now last longer than at `b3d7aa9`, and the script waits for that. At its pace, behind the load balancer, 2.2 M points/s
had no refusal and a worst p99 of 141 ms. At 2.8 M, while other work slowed the machine so that the stores and any two routers were full, 843,000 points were answered `overloaded`, against 594,000 for `ab5e4a6`.

## Running it

[`tools/scale`](../../tools/scale) needs `wattshed`, `curl` and `jq` on each host. End every process of an earlier run first: a new cluster does not form while a node of an old one calls its control members.
Then start the same command on all hosts, by any means:

```sh
tools/scale/run.sh tools/scale/full.plan hosts.txt "$(hostname)" /var/tmp/scale /var/tmp/scale-logs
tools/scale/survey.sh http://first-host:7001 20       # what each kind of node costs, over 20 s
wattshed bench merge collected/*/shard-*.json
```

| Plan | What it does |
|---|---|
| `step.plan` | One load for 70 s, of which the last 40 are the heatwave |
| `restart.plan` | Restarts 9 stores and then 3 routers, one each 10 s, under a heatwave |
| `full.plan` | 40 M meters on 1,000 hosts for 330 s, with data going cold, a paused router, a killed control leader, 10 killed stores and a tripled fleet |

To rehearse on one machine, list `127.0.0.1` once for each process, and set `GOMAXPROCS=1`. A plan with no `load` gives an idle cluster.
