# What breaks on many small nodes

The target is 1,000 nodes of one core. Only a handful of separate machines could be had, so most of this was found with
processes on one machine. The current figures are in
[the scale benchmarks](../docs/benchmarks-scale.md); this page has the bottlenecks, in the order in which I met them.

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

## Seen, and left

- **Scattered ids at a light load.** With 38 stores and 300,000 points/s, a point cost five times what it did with regional ids on 9 stores, and
  44% of a store's samples were system calls. A router with few requests open keeps no beat, so each request becomes a small call, and a sync, for
  every group. Calls should grow as the load does, but I could not run that many nodes near their limit. The ways to fan out are compared,
  in simulation, under [router batching](router-batching.md#scattered-ids-and-hundreds-of-groups).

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
Sending a second copy after a delay would add load just when the cluster is slow. So after 250 ms the client asks the router for `/ready`, and moves on only if that
router stays silent for a second *and another answers*. A failed router is then tried again by checks, never by writes.

| Longest write wait, processes on one machine | One router paused | A third of all nodes paused |
|---|---|---|
| A timeout of 10 s | 10.2 s | Not run |
| Checks, with one other router as witness | 1.3 s | 8.0 s |

The 8 s were my mistake: the witness was often silent too, and each such draw cost 2.25 s. Five are now asked at once (`db77098`).

## A gate that could not fail

Reading the bench before trusting it, I found that its gate on unapplied log entries read a metric under a name that no process gave
(`e239bf4`). Runs before that commit were not held to that gate.
