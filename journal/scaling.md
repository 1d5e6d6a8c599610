# What breaks on many small nodes

The target is 1,000 nodes of one core. The first half of this was found with processes on one machine, before separate ones could be had. The current figures are in
[the scale benchmarks](first-release/scale.md); this page has the bottlenecks, in the order in which I met them. Two have entries of their own:
[a saturated router](saturated-router.md) and [scattered ids](fan-out.md).

## An idle store

An idle cluster of three stores seemed to use a tenth of a core, and I expected needless syncs or polls. `strace` showed one sync a
second. `perf` showed that our own code hardly ran: 34% of the samples were in Go's monitor thread and 36% in its scheduler. The
cost of idling is the number of moments at which the process wakes, whatever it then does.

Three sources of wake-ups did no work: a control follower looked 40 times a second whether it had come to lead, each tick woke every
replica's applying task, and each replica's chores slept on timers of their own. The follower now waits, the applier is woken once a
second, and the chores share their moments (`9082535`, `36db1c1`). Both builds side by side for 30 s, in percent of a core:

| | Before | After |
|---|---|---|
| Three stores that are also control, 8 threads each, together | 8.3 | 5.4 |
| A control follower, 1 thread | 1.9 | 0.9 |
| A store, 1 thread | 1.2 | 1.1 |

What is left is heartbeats: 80 of a store's 86 messages a second. Letting all nodes tick at the same instant would gather them into one
wake-up, but followers would then also time out together and split their votes. I did not try it, since the goal of 2% was met.

## The control leader

With real processes on one machine, the idle leader took 1.7% of a core at 15 nodes, 4.5% at 100 and 10.5% at 300. That line reaches
the limit of 30% before 1,000 nodes, with no load at all. Decoding JSON reports was 40% of its profile.

- **Reports are binary** (`9082535`). Everything else that control is sent stays JSON, which is easier to change.
- **Stores send only the samples that are kept.** The planner kept 32,768 ids a round, and threw away the rest after decoding them.
- **Nodes leave the leader alone for views** (`c75b65f`). A node moves on from the leader once, and stays if it comes back, so it
  still gets views when only the leader can be reached.

At 288 nodes, 2,000 partitions and 150,000 points/s, the leader went from 13.6% to 8.3% of a core, from 1,117 to 661 messages a second,
and from 1.8 to 0.75 MB/s. A quarter of what remains is the planner, which rebuilds its picture of the load twice a second.

## One thread is too few for one core

Stores that were 10% busy had a p99 wait of over 100 ms. With one thread, Go looks at the network only when it has nothing to run, or
every 10 ms, and a blocking sync keeps the thread until the monitor takes it back. A write is handed between tasks many times, on two
stores, and can pay at each. More threads than cores leave that choice to the kernel, which favours a thread that has just woken.

Three stores and a router, each pinned to one CPU of a busy machine, at 800,000 points/s; the columns of a row ran at the same time:

| Worst 10 s p99, and points a CPU-second | 1 thread | 2 threads | 4 threads |
|---|---|---|---|
| First run | 1,970 ms, 485,000 | 93 ms, 431,000 | |
| With the CPUs swapped | 129 ms, 479,000 | 54 ms, 433,000 | |
| Third run | 1,276 ms, 512,000 | 129 ms, 451,000 | 82 ms, 407,000 |

A node on one core now runs two threads. It costs a tenth more processor time.

## On real one-core machines

Three stores and a router on four small machines cost about what they had on loopback: 418,000 points a CPU-second at 800,000 points/s, against
431,000 to 451,000. But that counts only our processes. In 5 s of the heatwave, a store's machine was 98% busy with the store at 70%, and the
router's was 80% busy with the router at 32%. The rest was the network's tunnel, the machine's other processes and time taken by its host. So the
same load that had a p99 of 54 to 129 ms on loopback had 223 ms, and 260 ms at a cutover. The stores' cores are the limit, and a process's own CPU
time understates how near it is. The autopilot was given that same figure, so it could never see 90%. It now gets the busy share of the CPUs
that the process may use. Stores that share a machine then all report the same high figure, so a store is spared only if it is also 10 points above the mean.

Twelve machines, 9 stores and 3 routers, then missed the gate at 150,000 points/s a core with no machine over 76% busy. The p99 of successive 10 s was 79, 148, 199 and
341 ms while the median stayed under 50. So a full core is not the only limit. I had one run on those machines, and found the likely cause [only later](#the-generators-were-the-bottleneck).

## Scattered ids at a light load

I had written down that scattered ids cost five times as much, from 38 stores against 9 at different loads. Most of that was the size of the cluster. On the same 38 stores
and 12 routers, at the same 117,000 points/s, it is 1.9 times. The options were built as variants of the router and run for 35 s each, once, as processes on 4 CPUs.
All audits were clean.

| Option | 5,000 points a request: points a CPU-second | CPU-seconds, routers + stores | p50 | 500 a request: points a CPU-second | CPU-seconds | p50 |
|---|---|---|---|---|---|---|
| Regional ids, for comparison | 121,000 | 4 + 25 | 7 ms | 76,000 | 8 + 39 | 4 ms |
| Straight to the groups | 65,000 | 5 + 49 | 22 ms | 30,000 | 16 + 105 | 125 ms |
| All routers call at the same moments, every 20 ms | | | | 31,000 | 16 + 102 | 137 ms |
| … every 40 ms | | | | 33,000 | 15 + 93 | 76 ms |
| … every 80 ms | 78,000 | 5 + 40 | 70 ms | | | |
| Relays in teams of 4 routers, which gather for 10 ms | 56,000 | 8 + 55 | 33 ms | | | |
| All routers relay, and gather for 10 ms | | | | 31,000 | 24 + 94 | 79 ms |
| … for 40 ms | 70,000 | 9 + 42 | 59 ms | 47,000 | 21 + 55 | 90 ms |

The runs with 500 points a request nearly filled the 4 CPUs, so their waits say little.

I expected a beat shared by all routers to be nearly free and to save most of the syncs. It saved a tenth. The stores pay for each call, and at 23 requests a second in the
whole cluster there is nothing to join without waiting for most of the 250 ms. With large requests, relays cost the routers nearly as much as they saved the stores. Only a long wait at a
relay helped, and only for small requests. It costs the routers a third more, and on real machines they were the busier nodes. So I changed nothing below 128 groups:
the waste is of cores that would otherwise idle. Near the limit of separate machines that was [wrong](fan-out.md).

## Too few relays

A relay served at least 8 groups, so with 50 routers and 150 groups, 18 routers carried every point a second time. Simulated, at 4 M points/s:

| | Bytes to the busiest relay | Calls a group and second | Exchanges a router and second, mean | p99 |
|---|---|---|---|---|
| No relays | | 786 | 2,358 | 34 ms |
| 18 relays | 1.24 MB/s | 91 | 835 | 17 ms |
| 3 teams, each of which relays for itself (`da1b3bf`) | 0.42 MB/s | 232 | 1,196 | 17 ms |
| Teams of the square root of half the groups | 0.37 MB/s | 409 | 1,424 | 17 ms |
| All 50 relay (`c2972d1`) | 0.44 MB/s | 91 | 1,833 | 28 ms |

I built teams to minimize the routers' messages, but the table above says that a call to a group is the dearer one. Lowering one constant spreads the bytes as well,
and adds no such call. With 150 stores and 24 routers as real processes, of which one of each was killed, the audit was clean.

## A lost zone was copied twice

Repair waits ten times as long when over a quarter of the stores are down. In a rehearsal, 10 stores of a zone had already been replaced, so the rest of it was 14 of 62.
When it was paused, control rebuilt its replicas in the other two zones, and moved them back as soon as it returned. With five zones that would happen
at every outage. The rule had a second hole: once a returning zone fell below the quarter, its last stores had been down for long enough to be replaced at once.

A whole zone now counts as an outage whatever its size, and an outage counts for one wait after it ends (`18a5d84`). The next rehearsals copied only the 30 replicas of the killed stores.

The same run logged 1,762 damaged files. All that I traced were of replicas that had just been removed, whose list of files the scrub was still going through (`8c34124`).

## Pledges were all to all

In one run of 300 processes every router came to hold 282 connections with no load at all, which only asking for pledges explains. A pledge is true
whoever passes it on, so the routers now deal the stores among themselves and ask each other for the rest (`13af1c4`).

| Simulated, 1,000 nodes, control away | Each router asks each store | Shared out |
|---|---|---|
| Messages a second, busiest router | 3,187 | 457 |
| Messages a second, busiest store | 326 | 125 |

The hop costs time, and a lead has only eight pulses, three of them spent on noticing that control is silent. A round used to wait up to two pulses
for a silent node. With two such rounds in a row a pledge could have run out on its way, so the calls of a shared round outlive it, and a late answer
counts for the next. A router with under three pulses left asks that store itself, which is all that covers for a dead router. Clusters of under 64 stores
do not share.

I also considered asking only for the groups that a request touches. It saves nothing with scattered ids, and adds a round trip and a sync to writes,
so I did not build it.

## A silent node was found again by everyone

Two kinds of caller found out about silence one at a time, each by a timeout.

**Routers** remembered each group's last leader, and tried it for a second even if control had long declared it down. With 900 groups and 13 requests
a second, a router meets each group about once a minute, so a cut-off zone would have kept the p99 above a second for that long. This came from reading the code.
A call now starts at a member that is up (`13af1c4`).

**Clients** waited 10 s for a paused router, and sent it another write 5 s later. A shorter timeout cannot be the cure, since a healthy router may take 4 s.
Sending a second copy after a delay would add load just when the cluster is slow. So after a short wait the client asks the router for `/ready`, and moves on only if that
router stays silent for a second *and another answers*. A failed router is then tried again by checks, never by writes.

| Longest write wait, processes on one machine | One router paused | A third of all nodes paused |
|---|---|---|
| A timeout of 10 s | 10.2 s | Not run |
| Checks, with one other router as witness | 1.3 s | 8.0 s |

The 8 s were my mistake: the witness was often silent too, and each such draw cost 2.25 s. Five are now asked at once (`db77098`).

With that, a paused zone cost 2.4 to 2.7 s.

### The checks made a slow cluster slower

I had reasoned that a witness made this safe under overload. With three routers that refused most of what they were sent, it was: goodput was 444,000 to 517,000
points/s with checks and 458,000 to 471,000 without. But there the routers still answer. With 84 processes and the load generator on *one* CPU, any process can be
silent for a second, and requests were given up and sent again.

| p99 of a 60 s run, one figure for each run | |
|---|---|
| No checks | 3.6, 5.5, 7.6, 10.8, 11.0 s |
| A check after 250 ms, and every 250 ms | 25.1 s |
| After 500 ms, and ever less often (`29e899f`) | 15.7 s |
| … only if the request is 4 times slower than the last, and the witness answers in 150 ms (`a0559d7`) | 2.8, 11.1, 17.4, 26.7 s |

The runs vary too much to show that the harm is gone, and I think that some remains. In the worst run of the last row, and in a like run with the first rule, about 3,000 points
were still unacknowledged when the client's 30 s ran out. All audits were clean. I kept the checks, since a cluster in that state misses every goal either way, and a paused router now costs
1.5 s in place of 10.

## Rehearsals that measured something else

- Twelve points were refused as too old, rightly. The bench let a report be late by two thirds of the late window, and forgot that its batch is gathered, and may be replayed, later still (`db77098`).
- Two rehearsals ended with waits of 9 s while the servers used only 2 of their 4 CPUs. I suspected the disk. In a third run `perf` showed another program on those CPUs.

## A gate that could not fail

Reading the bench before trusting it, I found that its gate on unapplied log entries read a metric under a name that no process gave
(`e239bf4`). Runs before that commit were not held to that gate.

## The generators were the bottleneck

With machines again, 8 stores and 4 routers had waits of 3 to 7 s while no server was over 76% busy. Plotting each generator's waits apart showed that they stalled one at a time: each made 550,000 points/s on one core,
and was up to 97% busy. The earlier 12-machine miss had three generators at 600,000 each, so I take that to have been the same. At 380,000 or less they have not stalled since.

`bench merge` also took the worst shard's p99 for the whole. With 36 shards that is nearer the p99.9, so it held large clusters to a stricter gate than small ones. Shards now report their waits (`fc4adbd`).

## Flushes were not the bottleneck

A flush fills a store's one core for 2 to 6 s, and the first bad window that I saw had one in it. So I tried pausing after each 2 ms of a flush, and running it on a thread of the lowest priority (`b7a3268`).
Nine stores and seven routers at 3.0 M points/s, each run on machines of its own:

| | Worst 10 s p99 | Cutovers that the autopilot made |
|---|---|---|
| As it was | 205 and 503 ms | 0 and 6 |
| Pauses of twice the work | 932 and 1,036 ms | 2 and 2 |
| Low priority | 3,781 ms | 11 |

Neither helped, and the flushes took two or three times as long with pauses. The machines differed more than the options did, but the last column showed something else.

## Relief that made things worse

The autopilot spared a store that was over 90% busy and 10 points above the mean. With a mean of 75%, the meters that it moved were new to their next stores, and tipped those over in turn. It also handed the store's one
group to a neighbour, which then led two. In one run three stores were relieved one after the other, and the waits went from 0.7 to 9 s.

At 200 nodes the opposite happened. The median store was 45% busy and the slowest 88%, so there was room, and nothing moved. So I had a store spared from 65%, averaged over 8 s so that a flush does not count, but only if it was
20 points above the mean. Leadership moves for CPU only where stores lead several groups each (`e877107`).

The next run at the same load had a worst window of 208 ms, where it had been 340. But it also had 12 more routers, so I cannot credit the change alone. And a cutover that takes meters off a slow store is judged
by those meters' waits, so the relief itself now fails the gate for cutovers first: 467 ms in that run.

**That threshold was a mistake, and only a long run showed it.** Every run so far had lasted under six minutes. In 23 minutes on 15 stores and 9 routers, the autopilot made 95 schemes. A moved meter costs its new store extra, so each
relief made another store look slow. A spared store got its share back only under 45%, which none reached, so the load gathered on ever fewer. From minute 12 the waits grew, to 72 s in the heatwave. The audit was clean.

The threshold is 90% again, now averaged and with a margin of 25 points (`739f257`). That moves less than the first rule did, so a slow machine in a large cluster is again left alone until it is full.

The next long run, of 11 minutes with a late window of 5, made no scheme at all. It still missed, with the median store 90% busy and a worst window of 5.2 s. So the relief had made a shortage much worse, and had not caused it:
sealing and 500 queries a second take the room that the short steps show.

## Spares are not spread evenly

Each group's spare was the member before its leader in order of name. I had assumed that this spreads them as evenly as the leaders, and on 9 stores it does. Stores' memory at 200 nodes fell into three bands, and the control log
explained it: of 126 stores, 23 had one replica awake, 80 had two and 23 had three. 

The order is now that of the group's list of members, so no format changed. The planner lays new groups out by walking from one to the next: the store that rests in one stands by in the next. A replacement takes
the place of the member that it replaces. I found this after the large runs, so the gain is not measured. On 21 stores, memory has since been 737 to 820 MB on all of them.

## A thousand machines

The rehearsal, on 310 machines, kept its rate through every fault. Its audit did not finish, because the cold store had one core. I gave that 8 cores for the real run, which was not enough: its network tunnel still ran on one.

What I had not seen at any smaller size:

- **A sampled audit of cold data reads far more than it returns.** Each sampled meter lies in a page of its own in each object. Two percent of the meters came to over 60 GB, from 8.8 GB of objects. I first blamed the stores' uploads, and
  lost a second attempt to that guess. `wattshed bench audit` was written during the run, and finished with a tenth of a percent.
- **Status is dear.** Thirty-six generators asked for it ten times a second each, and control changed leader. They now share one rate, and control gives at most ten a second at that size. Both came after the run.
- **The control leader's process is a quarter of its machine's load.** My estimate of 29% for the process was near enough, at 22%. But 3,100 messages a second cost the network three times that again. Most are the nodes' reports, once a second
  each, and their answers. I thought that the other members should gather them; [deputies](deputies.md) do.

### The cold store's open files

Each store kept up to 64 idle connections for a minute, which for 900 stores is nearly three times the limit of 20,000. On one machine, with a limit of 200 and 400 callers at a time, 796 of 800 calls failed. Connections took
every file, so the requests on them could not open their objects. In the second round the idle connections of the first shut out all the rest.

A bound on connections alone would keep that second fault. Closing idle connections to make room races with their next request. So the server says `Connection: close` while over half of its places are taken,
and idle connections can never hold more than the other half (`841f816`). No call of the 800 fails now. It has not been tried with 900 real stores.
