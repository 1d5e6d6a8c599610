# Where the time goes

## The question

The main job is 40 million meters with serial-number ids, through 60 routers, in a heatwave. On one machine a packet costs next to nothing, all cores are alike, and none is stolen.
So only separate machines can show how a write's wait divides among routers, stores, disks and the network, and which machines make its tail. The smallest cluster that has the job's 60 routers is `tools/scale/main.plan`, with 100 hosts.

`sample.py` reads each host's counters and its node's histograms every 10 s, and `timetable.py` makes the tables. *Sending* is the kernel's time and the tunnel's; about 4.5 points of it are there when idle, and the kernel's part of disk writes is in it too.
Each server has one core. The late window is 3 minutes and the hot retention 4, so sealing and going cold cost more than at the defaults. These are single runs.

## Before this round's work on speed

The code is `dda1c87a` without the two commits before it, which is `5dc1f295` and the histograms. There are 30 stores and 60 routers.

**With collectors' traffic it collapsed within a minute, before any heatwave.** Of 2.7 million points a second, 2.1 were stored at first and 0.7 from the 70th second, so the run was stopped. Its generators were full by then too, with retries. With requests of 5,000 points it ran to the end, and its audit was clean. From second 416 on, its cold store's disk of 8 GiB was full, so the stores kept trying their uploads.

| Large requests | Measured | The limit | How the limit was counted |
|---|--:|--:|---|
| The whole job, which is 600 s of readings | 621 s | 600 s | The fleet's own pace |
| Cores in use in the heatwave, less stolen time | 33 | 3.6 | 4 M points/s, each 347 ns of work and 113 bytes in or out at 4.8 ns |
| A write's wait when calm: half; 99% | 145; 530 ms, in the middle window | 8 ms | Three round trips of 2 ms, a sync, and 2 ms of work |
| The same in the heatwave | 500; 1,900 ms | 8 ms | |
| The same after one store was killed | 25; 34 s | | |
| One meter's read: half; 99% | 43 ms; 129 s | 6 ms | Three round trips. It took 13 ms on the idle cluster |

A stream has no phase that ends. What does end is each request, which waits for the last of 30 groups. So these are the times by which half, 90% and all but 1% of the calls to groups had finished.

| Phase, ms | Half | 90% | 99% | Within the store: half; 99% | A sync: half; 99% |
|---|--:|--:|--:|--:|--:|
| Collectors, seconds 10 to 40 | 67 | 270 | 749 | 48; 646 | 1.4; 38 |
| Large requests, calm | 29 | 66 | 176 | 22; 140 | 0.3; 13 |
| Large requests, heatwave | 56 | 233 | 785 | 39; 634 | 0.4; 30 |

| % of the time, without the busiest tenth of the hosts | Computing | Sending | On disk | Stolen | Waiting | Messages/s |
|---|--:|--:|--:|--:|--:|--:|
| Stores: collectors | 20 | 40 | 1.7 | 8 | 31 | 2,584 |
| Stores: large requests, calm | 16 | 32 | 1.8 | 7 | 43 | 1,478 |
| Stores: large requests, heatwave | 23 | 36 | 1.3 | 12 | 28 | 1,640 |
| Routers: collectors | 12 | 31 | 0 | 5 | 53 | 1,189 |
| Routers: large requests, heatwave | 7 | 17 | 0 | 6 | 71 | 665 |
| Control | 4 | 10 | 0.2 | 5 | 81 | 271 |

A store that waits is waiting for the next beat's calls, and a router for the stores. Four fifths of a call's time are spent within the store, and little of that on its disk.

**Machines spend twice as long sending as computing.** The two runs fit 0.107 ms for a message and 4.8 ns for a byte. With collectors, a store got 1,030 calls a second of 87 points each.
With large requests it sent 121 bytes for each point that it led. The log is about 35 of those, and the rest are copies of files.

**Why the last were last:**

| Cause | Evidence |
|---|---|
| A slower machine | Two stores lost half of their time to their hosts, for minutes. Their answers took 500 to 970 ms at the 99th percentile, against 115 to 240 for the middle store |
| Waiting for others | Stores that were 37% idle were as slow. A leader waits 0.1 to 0.2 s before it goes on without a member, and that happened 1,449 times, since the same hosts came back in sync again and again |
| A convoy | In traces of two slow stores, calls waited up to 350 ms for a replica's lock, whose holder was queued behind 60 readers of connections |
| More work | A flush was a quarter of a store's own time, and comes in bursts. A store that took over a second group had 3,300 messages a second |
| The reactions | Leaders gave way 145 times, to stores that were as full. One killed store then cost the cluster a fifth of its throughput for 100 s |

So there are three things to do, in the order of their size: send fewer messages and bytes, keep slow hosts off the path of a write, and stop reacting to delay.

## As the changes came in

These runs have 9 generators, and pooled, shuffled collectors. Each had other hosts, or shared them with the row before. All but the fourth were stopped once they had shown their outcome.

| Code | Settings | Outcome | A store's messages a second: calm; then | What held it down |
|---|---|---|--:|---|
| `03e91989`: [relays](relays.md), the fair queue | As above | 2.7 M points/s for 110 s, with stores 75% busy; then 1.3 to 1.8 | 1,450; 2,900 | Senders whose pools had run out passed for senders that wait |
| A branch with the change of `40a00cd5`: leads move by spare time | The same | 20 s; then 1.5, and 0.2 | 1,370; 3,100 | The same. Routers left the beat, and direct calls rose from 41 to 481 a second for each store |
| `295f7c74`: the door; routers keep the beat | The same | 30 s; then 0.3 to 1.0 | 1,430; 2,700 | Leads went to stores whose seals counted as spare time. A page that was late was asked for again, nine times over |
| The same | Default windows, 20 queries a second | **The heatwave's 4.0,** with stores 50% busy. Half of the writes took 166 ms, and 99% from 290 to 1,120 in each window | 850; 1,050 | 34 changes of leader, each after a burst of under a second |
| `5b8c8cdf`: credit for each router | Default windows, 500 queries | 4.0 until a trace was taken of all stores; then 1.3 to 2.8 for good | 1,200; 2,800 | Repeated pages, questions about leaders, and one host that lost 70% of its time |
| `bd67e8d2`: pages wait; members hold questions; an heir must be idle | The same, with a killed store and two hogged ones | **4.0 throughout,** but for 20 s at 2.4, after which it caught up at 5.4. It was stopped before its audit | 1,130; 1,290 | A leader on a host that lost 68% had no heir with time, and the other 29 groups waited for it at the door |

The short late window costs far more than I had thought: with it a calm store sends 10 MB a second, and without it 5. Stolen time is mostly a store's own doing. It is 1% at 40% busy, and 20 to 25% at full load.

In every collapse the messages doubled while the points halved. No single reaction caused that. Each was a question, a retry or a shortcut that is cheap when one node does it, and that 60 routers did at once.

## With the door, the ledger and relays

The code is `50eb270e`, with the plans and the short windows of the first table. These are single runs again, on other hosts.

**With large requests** the job ran to its end, and its audit was clean. The gate is still missed.

| Large requests | Before | Now | The limit |
|---|--:|--:|--:|
| A write's wait before the kill: half; 99% | 145; 530 ms when calm, and 500; 1,900 in the heatwave | About 145; 240 to 850 ms | 8 ms |
| The worst 99th percentile after one store was killed | 34 s | 6.4 s, and over in about 30 s | |
| One meter's read: half; 99% | 43 ms; 129 s | 31 ms; 17 s | 6 ms |
| Failed queries | 4,050 | 1,615 | 0 |
| Members dropped from sync | 1,449 | 322 | |

**With collectors** it held 2.7 million points a second, and the heatwave's 4.0 for about 30 s. **From second 220 it collapsed** to between 0.8 and 2.2. Seven of the nine generators gave up near second 320, so the audit is not whole. The first one's share was clean.

| Calls to groups, ms | Half | 90% | 99% |
|---|--:|--:|--:|
| Collectors, calm | 70 | 142 | 277 |
| Large requests, calm | 43 | 88 | 167 |
| Large requests, heatwave | 41 | 91 | 180 |

| % of the time, without the busiest tenth of the hosts | Computing | Sending | On disk | Stolen | Waiting | Messages/s |
|---|--:|--:|--:|--:|--:|--:|
| Stores: collectors, calm | 32 | 38 | 0.8 | 11 | 19 | 1,201 |
| Stores: large requests, calm | 26 | 38 | 1.2 | 10 | 25 | 1,316 |
| Stores: large requests, heatwave | 22 | 34 | 0.9 | 6 | 37 | 1,069 |
| Routers: large requests, heatwave | 7 | 20 | 0 | 1 | 73 | |

The last are now less far behind: in the heatwave the slowest store's 99th percentile was 195 ms, and the middle store's 123. Calm calls are slower than they were, at 43 ms for 29.

### What stands between this and the limit

| Obstacle | Evidence | To try |
|---|---|---|
| Sending still costs more than computing | A packet takes 0.1 ms of a core here | Fewer stores for each request: the [write front](write-front.md) has not run on separate machines |
| Stores have no room with these windows | They are 81% busy before the heatwave, and background work fell 132 s behind | Seal and upload fewer bytes. With the default windows a store sends half as much |
| One full store holds up all requests | In the collapse one store had no idle time. Every request has points for it | Its lead has no idle heir, so only fewer points for its group would help |
| Overload still adds work | In the collapse routers were 80% busy. Clients asked each for `/ready` 200 times a second, and a store got 230 calls of queries | Share one check among a process's clients. It is not known whether these are the cause or an effect |
| Reads starve on a full store | Their 99th percentile is 17 s | Not traced |

## Why it collapsed

The runs above kept only counters. So `main.plan` ran again at `75e809d0`, with every metric, and with profiles from before and during the collapse. It held 4.0 million points a second for 60 s, and fell at the moment that a router was paused.
The mean store was then still 16% idle. The causes were in [the door](door.md), in [how lists took turns](reads-in-turn.md), and in [records of gaps](outage-gaps.md), which made 30% of a calm store's work with the short window.

With those mended, at `77591951` and with [robbed routers](robbed-routers.md) passed over, it ran to its end. The audit was clean, and no query failed.

| Collectors, on the same hosts | `75e809d0` | Then |
|---|--:|--:|
| A calm store: idle; MB sent a second | 29%; 12.1 | 47%; 6.3 |
| When a router is paused | Falls to 0.6 to 1.6 million, for good | Stays at 4.0 |
| Catching up | Never | At 5.5 to 5.9 million |
| Half of the calm writes; 99%, by window | | 136 to 186; 274 to 1,274 ms |

**Every window was still late.** From second 285 [one group](planner-restraint.md#one-group-that-holds-up-all-senders) held the cluster at 55% for a minute. Eight generators had caught up by second 500, and the ninth never did.
The cold store's disk filled near the end.

`heat.plan` also ran, at `a0f910c4`. With regional ids 100 of 156 windows were late, where the release had 8 on quieter hosts. With scattered ids 137 were, and from second 1,320 the stores' disks of 8 GiB were full, so its end says nothing. Both audits were clean.

## Later runs

Each is a single run unless it says otherwise. Half of the hosts lost 20 to 60% of their time for 10 to 30 s at once, and `4c6f07b7` had 13 of 16 windows late in `heat.plan`'s heatwave on them. **No run met the gate.**

| Plan | Commit | What happened | Audit |
|---|---|---|---|
| `main.plan` | `f9fab186` | 4 M points/s until second 370. Then one slow store with two leads held all back, and some generators fell over 60 s behind. No query failed; one meter's p99 was 731 ms | Clean |
| `main.plan` | `a7f5a325` | Fell behind from second 190, by 51 s when it was stopped at 385. [Routers that were left out as relays left the beat](robbed-routers.md#left-out-routers) | None |
| `main.plan` | `b21be7f6` | 4 M until second 500, with longest waits of 0.4 to 3.6 s. A store was then killed. The first generator fell from 445,000 points/s to 122,000 by second 570, though the store was back at 540, and was at 257,000 at the end. 935,607 batches were not sent, and 861 queries failed | Clean |
| 15 stores and 9 routers, large scattered requests at 4 M, with a kill, a pause and a hog | `f9fab186`, twice | 54 and 56 of 56 windows late, with a worst p99 of 5.0 and 1.7 s. No query failed | Clean |
| The same, at the same time on other hosts | `4c6f07b7` | Fell 60 s behind, and 3,405 queries failed | |
| `next.plan`, regional, 114 stores and 72 routers at 24 M | `f9fab186` | 13 of 13 windows late, with a p99 of 345 to 582 ms before a zone was cut off. Senders then fell 17 s behind and stayed there. Routers bound it; the stores' p99 was 144 ms | Clean |
| The same hosts, scattered, 158 million meters | `50945a1b` | Routers were 80% busy before the cut, and senders fell 27 to 50 s behind | Clean on 14 of 19 generators; the others were stopped |

In the third run the cold store's disk filled only after the load had ended, so it did not cause the fall. The cause is not traced.

## The next question

[The fall](the-fall.md) answers this, and [the runs after it](a-thousand-machines.md) have their own entry.

Why does the loss of one store in 30 cost two thirds of the throughput, and why does its return not mend that? The kill came while data was going cold, and stores had been short of time for two minutes. The simulator's [stall of most stores](../internal/sim/trial/stall_test.go) may be the same thing. [The answer](the-fall.md) is two other faults.
