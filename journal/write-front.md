# The write front

## The problem

With serial-number ids a request has points for every group that takes live points, and it waits for the slowest. On 195 machines [every window was late](last-runs-at-scale.md#scattered-ids-on-larger-nodes).
Hosts lose their time in bursts, so the more stores a request waits for, the surer it is to meet a burst. Each router also calls each such group, so the messages grow with the cluster and not with the load.

A model that was fitted to the waits of one real call gave these p99s in ms, before anything was built.

| Option | 15 stores | 120 | 900 | Why not |
|---|--:|--:|--:|---|
| As it was | 169 | 278 | 508 | |
| Go on without a slow member after 30 ms | 169 | 274 | 508 | Every store leads, so the same hosts are waited for |
| Commit by majority | 165 | 271 | 495 | The same, and one old disk could lose points |
| Hedge the relay | 169 | 277 | 475 | |
| One group for three stores | 150 | 221 | 334 | Still grows with the cluster |
| Answer each line by itself | 115 | 140 | 141 | Stock clients wait for the whole request |
| **Only 45 stores take live points** | 169 | 172 | 154 | |

## The design

A scheme moves a range and copies nothing, so the set of groups that take live points can be anything, and can change in 4 s. The front is simply the groups that have current partitions. It has no record, so a new leader of control
knows it at once, and balancing treats it as if it were the whole cluster. Its groups share no store. So a store that takes over in a cut has the work that the lost leader had, and no room need be kept for that.

## In the simulator

Each node has one core, on which a packet costs 0.12 ms, and its host takes 10 to 40% in bursts. The load stands for 2.7 million points a second from 60 routers, and for 0.6 million at 24 nodes. Each row is one run, and the code changed between them.

```sh
go test ./internal/sim/trial -v -run 'TestCensus$' -timeout 0 -census.stores 936 -census.routers 60 -census.requests 9 -census.fleet \
  -census.packet 120us -census.points 125 -census.weight 40 -census.front 0 -census.scenes calm,calm,cut   # 15 GB, and 10 s for each second
```

| Nodes | Ids | Groups that take points | Calm p50 | Calm p99, ms | First 4 s of a cut | Of the return |
|--:|---|---|--:|--:|--:|--:|
| 24 | Scattered | All 15, autopilot off | 98 | 201 | 626 | 440 |
| 24 | Scattered | All 15, on | 100 | 209 | 621 | 287 |
| 24 | Regional | All 15, off | 12 | 61 | 554 | 84 |
| 24 | Regional | All 15, on | 13 | 65 | 544 | 73 |
| 132 | Scattered, half the load | All 99 | 108 to 130 | 187 to 209 | | |
| 132 | The same run, once narrowed | 24 | 52 | 123 | | |
| 240 | Scattered | All 177 | 146 | 223, 227 | Too slow to finish | |
| 240 | Scattered | 44 | 92, 113 | 182, 197 | 704 | 666 |
| 240 | Regional | All 177 | 12 | 59, 61 | 802 | 67 |
| 240 | Regional | 16, before requests were counted | 11 | 56, 65 | 777 | 123 |
| 999 | Regional | 32, and all 936 from second 37 | 12 to 14 | 60 to 73 | | |
| 999 | Scattered | 64, for 44 s | 105 to 136 | 177 to 286 | 711 | 419 |
| 999 | Scattered | 32, for 12 s | 118 | 226, 243 | 757 | 338 |
| 999 | Scattered | 32 and then 18, for 62 s | 70 to 132 | **244, rising to 580** | | |
| 999 | The same, with `-census.lump 1048576` | 32, for 52 s | 59 to 108 | 131 to 199 | | |
| 363 | Scattered, three times the load | 32 | 193 to 268 | **317 to 540** | 862 | **It collapsed** |
| 363 | The same, with the lump | 32, and 43 after the cut | 185 to 192 | **271 to 328** | 942 | 328 |

With all 936 groups and scattered ids, only the first 2 s could be simulated here. They stored 4% of the load, with a p99 of 2 s, where a front's first 2 s had about 300 ms. The prototype's census gave a calm p99 of 259 ms.

**The p99 that rises with time** came in the seconds in which a leader sent the copies of a flush, and those grow as the window fills. One simulated point stands for 40, so a piece of a file holds a core for as long as 40 real pieces would, with nothing
in between. `-census.lump` bounds that at one real piece, which makes copies too cheap in all. The truth lies between, and only separate machines can say where. A narrow front does make each flush as many times larger as it is narrower.

**Three times the load misses the gate.** The median leader stays just under the mark at which the front widens, and on such noisy hosts that already costs 300 ms. The next thing to try is a lower mark where time is stolen.
Without the lump that run collapsed at the zone's return, to 2% of its load for the 10 s that were left. That was [later traced](replay-after-a-stop.md#a-zones-return-at-three-times-the-load) to the model. Each piece of catch-up then holds a core for up to 0.3 s, as in the wait of 1,697 ms below.

## Sizing it

The leaders' reports give the points that they lead and how busy that keeps them. These were the steps, each found by a run.

| Try | What happened |
|---|---|
| Scale a leader's time by its points, and remember the best figure | In the model the best figure was noise. The front went from 48 groups to 3, the moved meters cost double, and 0.7% of the points were refused. A narrowing now keeps a quarter in hand, and the figure rises slowly |
| The same | 99 simulated stores took 83 s to narrow, and 54 processes on one machine never did. Under a light load nearly all of a leader's time goes to messages, which do not grow with the points |
| Draw a line through two gaugings: a store in reserve, the last width, or the lightest load | It narrows. But at the onset of a burst the two averages moved apart, the line promised four times too much, and the front narrowed *into* the burst |
| **The same, learning only under a steady load. No step goes past what is safe if all cost is for points** | Kept. The first step is taken on trial, since nothing else shows the slope |
| Go by the store's cores alone | Found by reading: one task applies a group, so a leader with 16 cores is full at 6%. Leaders now report that task's time too |
| Count scans | Found by reading: a bulk read fills any leader, and widening does not move it. Only flushes and upkeep count beside live work |

**The first width.** A cluster that was sized for its processors would be overloaded by any narrow start, so one of under 256 stores starts on all groups and narrows after 35 s. A larger one started on 64 groups at first. At 999 nodes that
had a p99 of 177 to 286 ms, and it stayed so wide. With 32, a load three times the brief's overloads the first front until it widens.

**Regional ids.** A request then waits for one group, and a front gained nothing: the table has both. It has all the costs below, so routers count the requests that touch 8 groups, and under 2% of those the cluster uses all its groups.

## Moving it

A group leaves when it has had its share of a hot retention, which is 11.5 hours for 16 groups among 936 stores, or sooner if its disks get 5% ahead. Its heir is among the emptiest.
Two first tries starved something. Taking the groups in order of id rotated the same few for ever. Ranking a group by its fullest store left an empty store between two full ones unused.

In the model, with 96 stores and a front of 3, the fullest store held 1.4 to 2.7 times the mean and about a sixth held nothing hot at any one time. The disks were nearly empty there, so the rule of 5% never acted. No replica was copied.

**Noisy hosts.** A group left at first when a host took 30% of a store's time. In the simulator that kept leaders which were over 60% busy, beside 900 idle stores, so the mark is now 20%.
Every move adds its partitions to each node's timeline, and one each minute would add about 100 MB in a week. So the mark rises by 15 points for each whole front that has been replaced in the last hour.

## What it costs

| Cost | Size |
|---|---|
| Groups in a meter's history | In that model 8 in one retention. After 12 retentions it was 56, and **22 once heirs that had held the range were preferred**. With no front it is 1 or 2 |
| Recent reads | One meter's p50 went from 4 to 7 ms with regional ids, where the front is not used. With scattered ids it fell, from 21 to 15 to 19 ms, since the stores have fewer packets. A scan of recent time has only the front's cores, which was not timed |
| A failure's reach | By count: a lost group has a 16th of the meters and not a 936th, and is one of the front 58 times less often. With scattered ids any loss reaches every request anyway |
| Tables of meters | By count: 40 million meters on 16 groups are 150 MB on each store, or 6% of what 4 GiB allows. The front widens at 60% |
| A sudden step | Room for half as much again, and 7 to 20 s to widen |
| A backlog | Late points go to the front of their time, which cannot be widened. Not measured |

## On real processes

`tools/scale/front.plan` ran 54 processes on eight cores, with 10,800 points a second. Both audits were clean.

| Build | Front | p50 | p99 | Worst window, at the cut |
|---|---|--:|--:|--:|
| The first sizing, which never narrowed here | 48 groups | 9.9 ms | 289 ms | 709 ms |
| With the line through two gaugings | 8 | 3.8 | 47 | 517 |

The front left a killed store in 12 s, and its heir, which was paused as it joined, in 13. The worst p99 at its cutovers was 60 ms.
It also moved twice for nothing after the cut. Calls to the cold store from during the cut hung for 10 s more, so the returning stores gave up their leads, which marked them as slow. Neither happens now.

## What else bound at 999 nodes

**Lists of witnesses.** A cut zone changed all 936, and its return changed them back. Every node fetches each change. In the prototype a member of control was 107% busy at the return. Lists that keep a quorum now wait out the repair delay, and it was 33 to 35%.
The price is that, for that minute, one more lost store keeps about three groups from holding an election. It takes the majority of three others anyway.

**The first write.** Each of the first requests had control canvass the stores for the measurement's name: 2,282 packets in a second, and a p99 of 647 ms. One claim at a time made that 74 and 290.

**A wait of 1,697 ms** had been seen in the prototype, in a cut at 8.1 million points a second. I guessed that the elections of 312 idle groups caused it. They did not: run again, its cut had a p99 of 829 ms with 936 stores, and 791 with 90.
The *return* had 1,698. Two leaders were over 100% busy as they fed their returning members, and within 0.4 s their other followers stood for election. The new leaders took 0.5 s more to go on without the laggard, and then the lead went back.
So it was a second failover, which the feeding caused. That run scales bytes up 167 times, which overstates the feeding.

## On separate machines

**The question:** does the front narrow on real hosts, and are writes then quicker? With 12 stores it never did. The smallest cluster that shows it has 72 one-core stores, which allow a front of 18 groups, and 18 routers.

It does narrow. With 30 million meters and large requests it went from 72 groups to 18 after 67 s, and to 12 after 143 s. The audit was clean. This is one run of `75e809d0`.

| Groups | Request: half, ms | 99%, by window | A call, at the caller: 99% | Within the store: 99% |
|--:|--:|--:|--:|--:|
| 72 | 132 to 202 | 325 to 542 | 211 | 88 |
| 18 | 130 to 178 | 380 to 1,062 | 220 | 78 |
| 12, with a heatwave | 129 to 141 | 416 to 1,463 | 214 | 78 |

**Writes were no quicker.** I had expected the slowest store to make the tail, but here the routers did: three of 18 lost 25 to 63% of their time. And 1.5% of the meters report up to ten minutes late, so all 72 groups still got 150 calls a second.
A front that has just narrowed thus gains little for as long as points are late. One that a cluster starts with has no such wait.

The model showed one reason why a front may never narrow. Where many meters report on the same instant, a leader's work swings within each period while its busy time does not. Each low figure began the wait again. The slower average is used now.

## Starting narrow

A cluster of under 256 stores started with all its groups, and was to narrow. With 180 stores and `full.plan`'s load it never did. Each store had 1,000 messages a second for 22,000 points that it led, and was a third busy.
The safe bound takes all of that cost to grow with the points, so it asked for more than the 45 groups that fit. **A front that is too wide hides the fact.** One that is too narrow shows it in seconds, so a cluster now starts on a front from 128 stores.

| `full-small.plan`, one run each | All 180 groups | Starting with 32 |
|---|--:|--:|
| Width | 180 | 17 when calm, 25 in the heatwave, 38 and then all at the tripling |
| Cores that the servers used in the heatwave | 36 to 63 | 17 to 36 |
| A router's messages a second | 4,155 | 776 |
| One generator's longest wait in a window of the heatwave with no fault | 381 to 751 ms | 213 to 468, and once 951 |
| At the zone's return | 1.2 s | 3.5 s |
| After the tripling | 0.5 to 2.4 s | 0.7 to 1.6 s |

The second run also had that day's changes to routers and leaders, and other hosts. Its return was worse, since busy leaders had to feed their members. A cluster that has all groups, such as an upgraded one, may still never narrow.

## The busiest leader

The marks of 45 and 65% were for the median leader, on the grounds that a slow host is replaced. But that takes a store that is short of time, so one between the two got no help, and every request waited for it.
A narrow front now goes by its busiest leader. Three things are left out of that, each by reasoning and not by a run:

| Left out | Why |
|---|---|
| What is over 1.5 times the median | A leader that is busy with reads stays so at any width, and the front would take all groups |
| A newcomer, and a store that is robbed or slow | The first pays double for its meters for a while. The others are about to be replaced |
| A front of all groups | Narrowing picks the best hosts, and is hard enough to begin |

`TestTheFrontWidensForItsSlowestLeaderButNotWithoutEnd` shows it in the planner's model. It has not run on separate machines. A cluster that has all groups may still never narrow: nothing was tried for that.
