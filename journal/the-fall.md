# Why one killed store cost two thirds of the throughput

## The problem

On 103 one-core machines, [`main.plan`](where-the-time-goes.md#later-runs) held 4 million points a second until a store was killed at second 500. It then fell, and the store's return at 540 made things worse.
A store's messages rose from 990 to 1,530 a second, and leaders went on without a member 125 times in two minutes.

**The suspect was wrong.** We took the messages for members that were fed outside the beat. The run's own counters show that they were calls for pages.

| Seconds | Million points a second | A store's calls: writes | Queries | Messages received | A router's connections | Its queries that ended in a 503 |
|---|--:|--:|--:|--:|--:|--:|
| 450 to 500 | 3.9 | 663 | 46 | 520 | 708 | 0 |
| 500 to 520 | 3.2 | 577 | 51 | 531 | 1,066 | 0 |
| 520 to 540 | 3.3 | 713 | 54 | 535 | 1,626 | 0 |
| 540 to 570 | 2.4 | 576 | 182 | 657 | 1,910 | 3.2 |
| 570 to 600 | 2.0 | 469 | 336 | 825 | 2,707 | 5.1 |

So there were two falls, and the store's return only happened to come with the second.

## The second fall: clients that ran out of files

1. A write whose groups were full stayed with its router twice, and then tried all the others in turn. Each left an idle connection for a minute.
2. Six of the nine generators reached their limit of 20,000 open files. Two say so in their first error, and the six had 3 million points retried as `unavailable` each, where the others had 5,000.
3. A request that has waited for 0.5 s has its router checked. The check could get no socket, which passed for silence. Another router, to which a connection was open, did answer.
4. So each slow request was given up and sent again. Most aggregates ended after 0.5 to 1 s. Each had called up to 30 groups, and then withdrew those calls.

The client now takes its own lack of files for no answer either way, and closes its idle connections. A write that finds the groups full moves on after 3, 12 and 48 refusals, so 15 attempts reach 3 routers, where they reached 13.
`client/routers_test.go` has a test of each.

## The first fall: one leader with no heir

Every request has points for every group, so the slowest leader sets the pace of all. From second 506 that was a store on a slow host. It had been 52% busy as a follower, and was full with one lead. Its writes waited 130 ms, which is where credit begins to hold senders back.

Its group's other members could have led. One was 59% idle, but rested, and a resting member was roused only if it would have 30% left. The other showed no idle time, since going cold had begun a minute before, and takes all there is. Most leaders were like that: 1 to 5% idle, with 15 to 40% of the core in upkeep.
An heir [needs idle time](spare-time.md), because upkeep must be done in the end. That is right for a leader that is merely short, and wrong for the one that all senders wait for.

Repair added a little. Its three copies went to the first stores by name, one of which was full, while two in the same zone were 33 to 75% idle.

| Change | Why |
|---|---|
| A full store whose writes wait over 100 ms is **starved**. It puts off its upkeep, for up to two minutes of arrears | Overdue upkeep weighs as much as live work. Late summaries harm no one for that long |
| For a starved leader, a member counts its own upkeep as time that it could give. A resting one is roused if it would have 10% left | The heir can put that off in turn |
| A store that gave way for lack of time, or is robbed, takes its lead back only if it has room or the leader is starved | It did so whenever the leader looked short for one tick |
| A dead store's replicas go to the less busy of two equal stores | |

The simulator shows the same fall with 12 stores, of which two cost 1.7 times as much, and 18 routers with patient senders. Each lead brings upkeep for a quarter of a core, and one store is away for 25 s. The least credit was divided by 60, to suit the weight of the points.
The census has that scene:

```sh
go test ./internal/sim/trial -run 'TestCensus$' -census.stores 12 -census.routers 18 -census.requests 40 -census.points 36 -census.weight 80 \
  -census.lump 1048576 -census.packet 220us -census.senders 720 -census.stock -census.patient -census.stolen 0.2 -census.queries 300 \
  -census.slowhosts 1.7 -census.upkeep 0.25 -census.warm 10 -census.scenes kill -census.length 25
```

These are the 99th percentiles of the waits over the 50 s from the kill, in seconds.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 11.5 | 0.42 | 0.58 | 0.46 | 48, at 69% of the rate | 2.8 |
| All but putting off upkeep | 1.6 | 0.55 | 0.49 | 0.35 | 0.96 | 0.29 |
| All but the heir's new count | 0.73 | 0.65 | 1.8 | 1.2 | 42, at 79% | 0.31 |
| **The first three, in `12acbd65`** | 0.47 | 0.27 | 0.42 | 0.27 | 0.85 | 0.31 |

So each is needed, and the waits still miss the gate of 0.25 s. The middle rows also have the changes below. What putting off costs is arrears: a store that stays starved passes the benchmark's limit of 30 s, where it used to refuse writes.

## A stall of most stores

[That test](../internal/sim/trial/stall_test.go) was another fault. When two zones stand still for 2 s, the third zone's leaders cannot commit. On the resumption they all saw waits of 2 s, and gave way to members whose last word was from before the stall. Probation then kept them idle beside stores with two leads.
Control added to that. Among 60 routers one always has a second with no answer from a full store, so it took more leads from stores that "do not answer".

A replica that still leads after a second without a majority, or without running, is now excused for 2 s. Control blames no store that is full, or has stood still, or whose peers have.

Its strikes now lapse meanwhile, and a probe that was given only 90 ms counts as none.

| Seeds 1 to 6 of the census's stall | The 99th percentile of the next 14 s | Seeds that have not recovered by then |
|---|---|--:|
| Control spares a full store | 12, 6.3, 15, 6.9, 13, 8.5 | 4 |
| And held-up ones; leaders are excused | 2.2, 2.2, 4.1, 14, 1.8, 8.5 | 1 |
| **And strikes lapse; hurried probes do not count** | 1.8, 10, 6.6, 4.4, 1.8, 3.8 | 0, but seed 7 does not |

The last step removed the last of control's needless moves, but its gain is within the noise. In the seeds that are slow, a store on a slow host stays full as a follower, and the repeated points of refused requests keep it so.

## A zone's return

On 180 stores with a front of 25 groups, writes waited up to 4 s when a zone returned. The suspect was again the feeding of members, since three leaders gave way while they sent 30 MB a second.
But other leaders sent 22 to 43 MB a second in the same 10 s, and their writes hardly slowed. The seven groups that were slow were exactly the seven whose former leader came back with a tail of entries.

Such a tail is [salvaged](../docs/deployment.md#known-losses): its points are offered again, 8,192 to an entry. Their senders had repeated them 30 s before, so they were flushed by then, and each took a read to compare. That was done in the task that applies the log, and live writes waited for up to a second behind each entry.
The leader now compares them first, as catch-up work on a snapshot, and logs only what it does not find. The cause is inferred from those counters, since no profile covers the moment.

## What was not kept

| Idea | Outcome |
|---|---|
| Upkeep's weight rises over five minutes, and not 20 s | Not built. It would also fall minutes behind heavy readers, on stores whose writes are well |
| A robbed leader stays until its callers wait | On 180 stores, 365 of 382 leaders that gave way were robbed, most with a delay of under 25 ms in that tick. But in that run writes had a p99 of 45 ms on stores that lost under 10%, 128 ms at 30 to 40%, and 256 above. Built, it took over 10 s to notice stalls of 100 ms. So one handover is cheaper than the spell |
| A lead counts as four followed groups, and not three | Not built. On separate machines a first lead cost 5 to 48% of a core, and hosts changed their speed within minutes, so no factor fits |

## The guesses from delay that remain

Deleted here are control's three: that a full store, a stalled one or one that missed a short probe cannot be reached. The others were each held against the ledger, which counts only one node's processor.

| Mechanism | What it takes from delay | Why it stays |
|---|---|---|
| The beat's pace | Nothing. It counts callers | |
| The routers' restraint, and their gaps between refused calls | Nothing. They count messages and refusals | |
| The poster's restraint | A slow commit means that a backlog should rest | The cause may be a disk, a link or a follower's core, and the leader's ledger sees none of those |
| A copy's rest after a slow sync | The disk is busy | Nothing counts a disk's spare time |
| The rate of a node's copies, and an answer's window | The link has a queue | Nothing counts a link's. On a full core the first also slows down, which the ledger does too |
| The ramp for old points | They lengthen a group's calls | A router cannot know what its old points will cost |
| Members in sync, and giving way for a disk or a link | Callers wait | The same |
| Starving | Credit binds | Only together with the ledger's count of no spare time |

## What is still missed

These are single runs of `tools/failover/run.py` and the scripts in `test/known/long`, on three one-core stores of a machine that was busy otherwise.

| Case | Goal | Measured | What binds |
|---|---|---|---|
| A zone is cut off, at 2.7 million points a second, with no router in it | 1 s | 0.53 s; 0.19 s at its return | The election |
| The same at 1.6 million, with a router in it | 1 s | 0.96 s, and 42 refusals; 0.18 s | Its senders first have to find out |
| A store is wiped, at 2.7 million | 1 s | 0.20 s | |
| Both in turn at 3.2 million, twice | 1 s | **Senders fell over a minute behind** | On those cores the stores could not carry that rate before any fault. See below |
| A second zone is cut off 20 s after the first has returned | | **12 s** | The first had not caught up, so no majority had the log |
| 96 streams beside going cold, on a third of a core | No pause of 20 s; lists in 5 s | **Many such pauses; lists in 25 s.** One meter took 0.4 s | The busiest store's share goes to writes, upkeep and lists. Nothing new was tried |

Scans do get their share. In that run the busiest store gave them 1.2 s and overdue upkeep 6.4 s, where their weights are 20 and 100.

**An overload that lasts for the late window does not end by itself.** Senders that deliver their oldest points first then send only late ones, which cost several times as much. `tools/failover` has a window of 45 s, so its runs at a rate that is too high never finish.
[The script](../test/known/long/senders-beyond-the-late-window-never-catch-up.py) holds a fleet of 1.6 million points a second back for 20 s. With a window of 120 s it caught up at 3.6 to 4.1 million. With one of 15 s the same stores took 0.5 to 1.3 million, and it fell further behind.
The cures would be cheaper late points, or a floor that waits while most points that arrive are near it. Neither was tried.
