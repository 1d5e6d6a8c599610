# One door for writes

## The problem

Past its capacity a cluster stored about half of it. A write could wait, and be refused, in the port's queue and again in each group's lane. Each lane chose for itself, late, after the other groups had done their work.
Senders repeat a whole batch, and time out after a few seconds. So most of the work went to requests that came again.

The runs have three one-core stores, whose network costs as much as they do, and two routers. 3,000 senders have a batch of 2,000 points each, time out after 2 s, and resend without cancelling.
They offer 100, 150, 200 and 300% of the capacity for 10 s each. A modest sender writes 200 points four times a second. No audit found a lost or doubled point.

## The design

1. A write waits **unparsed**, in one queue, while the router or most groups are full. Its place is its arrival plus a handicap for its sender's recent use. After 0.85 s it is refused whole, at almost no cost.
2. Once parsed, it takes the credit of **all its groups at one moment**, or waits until 1.1 s. What has passed is never refused for overload, so a lane only gathers and sends.
3. Points for a group that is at ease go ahead. No points wait for a group that is silent, or for a few that always lack credit.

## What each step gained

Each row is one run, on a machine that other work kept busy. Other changes landed between them, and raised the capacity from 2.5 M points/s to over 3.

| Step | M distinct points/s, in each 5 s from 150% on | Timed out | Modest sender's longest wait |
|---|---|--:|--:|
| The door, with the old credit | 1.6 to 3.2 | Up to 2.2 M/s | 3.4 s, and 3 refused |
| Credit counted by the clock | 2.5 to 3.6 | None | 0.79 s |
| A span that follows spare time, with leads that stay | 2.3 to 3.0 | None | 0.47 s |
| Credit by each router's own count; laggards apart | 3.3 to 4.0 | None | 0.39 s |

**So the door alone did not help, and the credit was the larger fault.** I had expected the opposite. A leader granted its best 200 ms of *work*, and counted as work only the time in which it had an entry open.
A full store spends much of its time elsewhere, while calls wait unread in its sockets. So the routers had seconds in flight, which no door can take back.

## Against the goals

Three later runs, at `33d775ff`, each first measured the capacity as the best 5 s of a rising load on a fresh cluster.

| Capacity, M points/s | Distinct points/s from 100 to 300% | Share | Modest sender's longest wait |
|--:|--:|--:|--:|
| 2.99 | 2.50 | **0.84** | 0.38 s |
| 2.30 | 2.50 | 1.09 | 0.36 s |
| 2.54 | 2.42 | 0.95 | 0.39 s |

The goal was 0.95 in all three. The goodput is steady, and the measure of capacity is not. In the last run 1.6% of the stored points were repeats, so the door wastes little. The stores' cores are full,
and flushes take up to 14% of them, which the short run for the capacity hardly pays. Each point is still sent about twice at 300%.

**After a stop of all nodes** for 20 s, at about two thirds busy, the stores replay for 8 s. Each batch was then sent on time and repeated by itself, beside the whole backlog. At first live points stayed 6 s behind for good.
The repeats of the last 5 s counted as live too, and kept fresh batches waiting until those were refused in turn. The handicap now grows with the points' age. From 10 s after the replay, each second's p99 was then
mostly 0.2 to 0.35 s. The worst second of three runs had 0.86, 0.89 and 2.7 s. **So the gate of 0.25 s is missed.** Points that overtake each other cost so much that the stores stay full, and a full store holds 150 ms of calls.
Senders that keep their order have no live points until they have caught up.

Other shapes had one run each, with a clean audit unless it says otherwise.

| Traffic | Outcome |
|---|---|
| 5 M points within 0.125 s, every 5 s | Each burst was stored in under 2 s. The modest sender waited 0.35 s at most |
| One point a request, at twice what one core for all nodes can take | A level 39,000 a second |
| 60 routers and 6 stores on three cores in all, at over twice their capacity | 730,000 points/s, falling to 420,000 within 30 s. The run was cut short, and I did not find the cause |
| A store is killed at 2 M points/s | The longest wait was 263 ms, against 300 at `4c6f07b7` |
| A late backlog beside live points | 487,000 points/s, against 451,000 |

### The last measurement

`tools/goodput/run.py` takes as the capacity what a fresh cluster stores for patient senders over the same 40 s. That pays for flushes, which the best 5 s do not.
Each cell has three runs on a machine with no other work, where four clusters ran side by side. Its host stole much time in some runs. Every audit was clean, and no lead moved in an overload.

| Case | `37932b25` | Now | Goal |
|---|--:|--:|--:|
| Goodput at 100 to 300%, against the capacity | 1.09, 1.00, 1.06 | **0.91,** 0.98, 1.03 | 0.95 |
| The same, against the best 5 s | 0.91, 0.88, 0.91 | 0.73, 0.79, 0.92 | |
| A modest sender's longest wait, s | 0.64, 0.52, 0.57 | 0.44, **0.50,** 0.48 | 0.5 |
| Goodput with four batches open for each collector | 0.89, 0.85, 0.92 | **0.73, 0.79, 0.89** | 0.95 |
| The modest sender's wait then | 0.82, 0.76, 0.99 | **0.97, 0.84, 0.65** | 0.5 |
| Live p99 from 10 to 20 s after a restart of all, ms | 225, 244, 331 | **306, 273, 259** | 250 |
| The same in the next 10 s | 283, 264, 235 | **264, 270, 312** | 250 |
| The senders' lag 15 and 50 s after such a restart, s | 14 and 0; 17 and 14; 15 and 0 | **16 and 14; 18 and 19;** 16 and 12 | Shrinking |
| The longest write beside a slow link, s | | 0.58, 0.50, 0.66 | 1 |
| The worst p99 as routers restart beside a retiring store, s | | **2.4,** 0.33, and one run with no slack before the fault | 1 |
| A router's peak with a limit of 256 MiB, for 16 uploads of 20 MB | 198, 196, 197 | 195, 196, 196 | 256 |

The restarts of all are from `f823a692`, and alternated with the first column. So did the memory, at `22ec81bf`. The other rows are from a later hour and machine, on `411e0bda` with or without the order by age.
At `f823a692`, alternating with the first column, the goodput was 0.96, 0.97 and 0.96, and the modest sender waited 0.47, 0.46 and 0.44 s.

**So the modest sender waits less than before, and the goodput and the catching up may be worse.** The capacity itself was 2.0 to 2.4 million there, against 1.5 to 2.2, and each restart ran at a rate that was calibrated for its own build. I did not find which change did that, if any.

| What misses | By how much | What binds |
|---|---|---|
| Goodput in order | 4 points, in the run that lost most time to the host | The stores' cores, which are full |
| Goodput out of order | 6 to 22 points | One point in seven is overtaken, and is looked up in files. The rate falls by a third once that begins |
| Live points after a restart | Up to 62 ms. None was refused after second 10 | A group applies its log in order, so live points wait behind the 100 to 200 ms of old ones in flight. Less of those would starve senders whose calls take that long anyway, as on separate machines. A cure needs a queue with priorities at the leader |
| Catching up | Two runs of three gained under 15% | In two traced runs the stores were 94% busy, and took 1.2 to 1.9 million points a second, where 1.1 had made them 80% busy. Their lag did shrink |
| Restarting routers | 1.4 s, in a run that lost much time to the host. Its window of the kill had 6.1 s | Not traced |

**The slow link is worse on a busy machine.** With other work on all other cores, three runs at `6d0792a5` or just after it had longest writes of 5.1, 1.4 and 7.2 s, and two refused points. The leader gave way only after 4.4, 0.7 and 7.8 s. I did not trace that.

**Serving the oldest first lost.** In `22ec81bf`, of writes that were about equally far behind, the younger got a handicap. In a test of the router alone, overtaken batches fell from 38% to between 4 and 15%.
On real processes, side by side, as many points were overtaken as without it, and the goodput was 0.73, 0.81 and 0.90, against 0.73, 0.79 and 0.89. I do not know why the test misled. It has one router, and a new connection for each write. `fafe7597` removed the rule.

## Credit

| Rule | Outcome |
|---|---|
| The best of the last 16 spans of work | See above. It also never shrinks if all that is in flight is answered at once |
| A fading sum by the clock, of which a router gets what the others leave | Right for one router. But the leader cannot see the others' unread calls. In the simulator each of five routers was granted nearly all, and goodput was 0.61 to 1.00 of capacity |
| **A fading sum for each router, with a fifth dealt equally** | 0.91 to 1.10 on the same seeds. The leader no longer tracks what is in flight |

- A span of 150 ms would shrink the credit without end if calls took longer for a reason that is no queue, such as a slow disk. A store then has time to spare, so that widens the span to 300 ms.
- A router adds the wait for its own step. Without that, 60 routers on every second beat would never fill their credit in time.
- The least credit was 48,000 points for each router. With 60 routers that is 26 s of a small store's work. It now falls with the root of their number, and as spare time does.

## One slow group

My first door let a request's points go ahead only to groups that used under half their credit. But a busy, healthy group uses more. Its points then waited with the slow group's, it stored less, and its credit shrank too.
On separate machines one slow group of 30 held all the others to its pace. Senders with few connections made it worse, since each spent a second on a request that was mostly stored.

A group that has lacked credit for about a second is now a laggard, while fewer than half are. Its points wait only with other laggards', and for 0.2 s once the rest have gone.
In a test with one group of twelve at a third of its speed, the others got 55% of their points before, and get over 90% now.
A leader whose core is stolen answers in bursts, and looked like one failover after another, each with its hold of 3.5 s. The others then got 16%. So a second silence within 2 s counts as lagging.

## Old points

I deleted backfill's allowance, and had to bring a part of it back. Credit counts points, and a resent one can cost ten times a new one. With two thirds of the credit and nothing else, live points had a p99 of 540 ms beside a resend.
A ramp now starts old points at 2,048, and doubles while calls stay within 40 ms of the quickest. Beside many live points it shrinks again, but never below an eighth of the credit. A shorter resend then gave 202 ms.
That is the one place where the write path still infers from delay. A leader that counted each class's processor time could grant two credits, and would replace it. That needs a field in the answer.

## Fairness

| Order | Why not |
|---|---|
| Of arrival | A flood makes everyone wait until the limit |
| Of recent use, as before | It has no ageing, so of two like senders one times out while the other is served at once |
| A virtual clock | A request that is a fifth larger than the rest never gets in before its limit |

A sender under a quarter of the typical use skips the queue, and may overdraw the credit. At first each such sender could triple it, and senders just under the bound used that up. The overdraft now grows as the use falls.

## Memory

All of a router's budgets for writes are parts of one. Twelve senders of 30 MB went to a router with 256 MiB, plain and compressed, in one run each.

| Peak MiB | Lines | Bad lines | JSON | JSON with one long id |
|---|--:|--:|--:|--:|
| Before | 537 | 1,131 | 587 | 1,530 |
| Budgets from the limit; a bit for each refused line; bounded readings | 259 | 273 | 265 | 234 |
| The collector leaves room for the program; large uploads go in turn | 216 | 214 | 219 | 231 |

## What a point costs a router

The door costs nothing that I can measure. `BenchmarkWrite/scattered` took 91, 91 and 96 ns a point at `4c6f07b7`, and takes 92, 93 and 95. Five shapes of calm traffic, three times each, stayed within the noise of a busy host.
But large requests at 2 M points/s gave 1.46, 1.55 and 1.45 M points a CPU-second at `bf62ea6f`, against 1.24, 1.56 and 1.57 at `4c6f07b7`. The medians differ by 7%, but [a quiet machine](passes.md#against-the-last-release) shows 4 to 5%.

With 100 shuffled points a request, on a busy machine, a router took 620 ns a point. A fifth is the one `send` of each answer, a seventh reading, a tenth each parsing and sorting into parcels, and a twentieth each placing, sheets and calls.
I found nothing over 4% to take out, and left it. JSON went from 505 to 335 ns a reading, by having the decoder check each reading whole. A parser of JSON straight to records, by the shape of the last reading, would be next.

## What binds a small router

In `next.plan` at `f9fab186` a one-core router took 420,000 points a second and was 58% busy. Its own process had 18% of the core, and the kernel and the tunnel the rest.
It received 40 MB a second of line protocol, at 96 bytes a point, and exchanged 9 MB with other nodes. So four fifths of its bytes were text, at about 6 ns each.

These are for a request of 5,000 points, with regional and then scattered ids.

| Encoding | Bytes a point | A router's ns a point to unpack | A sender's to pack |
|---|--:|--:|--:|
| None | 96 | | |
| gzip, fastest | 15; 24 | 350; 570 | 430; 630 |
| **zstd, fastest** | 14; 22 | 155; 160 | 560; 700 |
| zstd, default | 14; 22 | 290; 230 | 1,380; 1,070 |
| Snappy | 22; 36 | 75; 90 | Not measured |

On such a machine gzip gains nothing, and zstd saves about 300 ns of 1,400. Routers already took it, so the Go client and the commands now send it on request. Snappy would save about as much, and be a new encoding for the routers.
It is off by default, since over loopback a byte costs under 1 ns.

### Messages

With relays a router sends about as many frames in each step, however few points they carry. Among many routers it now sends in every second beat from when it has under 30% of its time to spare, until it has 50%.
Beyond 56 groups the long step had been ruled out altogether, by a rule from before relays, which also counted groups that a write front had left.

These are single runs of the census, with 66 stores, 18 routers and large scattered requests.

| A packet costs | Code | Thousand points/s, of 325 | Routers busy | Their packets a second | Wait: half; 99% |
|---|---|--:|--:|--:|--:|
| 0.16 ms | Before | All | 70% | 1,839 | 138; 245 ms |
| | Now | All | 64% | 1,646 | 137; 254 ms |
| 0.24 ms | Before | 199 | 99% | 2,174 | 2.05; 3.85 s |
| | Now | All | 62% | 1,311 | 161; 255 ms |

Each beat also visited both lanes of every group that the cluster had ever had. It now visits those that have had points within 4 s. I did not time that.

Two more savings were worked out from the machines' counters, and not built:

- With regional ids a router calls a group in one beat of ten, so its relayed calls share few frames. Direct calls would save about 7% of its core. But routers tell by relayed calls that they are many, and without that they leave the beat.
- With 180 groups a router sent 2,400 frames a second, where 1,175 would do. Probably relays pass on the calls of late mates by themselves. Holding those back would add to the waits, and the routers were half idle.

## Answers after 4 s

The flood of `write-is-answered-late-under-a-flood-and-faults.py` ran with routers that logged the stages of each answer that took over 3.75 s by the kernel's own count, `TCP_INFO`.

| Cause | Evidence | Fix |
|---|---|---|
| Large bodies lay unread | Up to 3.1 s, of which the router counted 1.2 at most. A round read 1 MB, and then waited for a core | The time counts from the kernel's last byte. A round reads 16 MB of overdue bodies |
| Requests lay in the queue of a port that was starting | Nothing counted that | The same |
| The router became late after a write had come | Its margin was fixed on arrival. Four later steps each waited 100 to 250 ms for a core | The margin applies when the write is given up, and is 0.4 s at least on full cores |
| The answer waited for control, and for a goroutine | Up to 0.56 and 0.23 s | One that is due waits for neither |
| The load stood still itself | It recorded 4.0 to 4.5 s on both routers at once, where they had taken 3.8 | `faultrun` asks the kernel too |

Before these fixes a run had 230 answers over 3.75 s by the routers' count, and 43 over 4 s with no pause to blame, up to 5.0 s. With all of them, three runs had 2, 0 and 0, and the longest took 3.94 s.
**But the script still failed in two of those three,** on a machine that other work kept full. The load itself was seconds behind. It read some answers after their router had been killed, when its kernel no longer says when they came.
Others came on connections that had resent a packet, where it counts from its first byte. I did not trace each, so the issue stays open.

**Health in a flood** had been wrong three times in one run, whose record is gone. By the code, a round of probes that times out is followed at once by another, and a tenth of a second with no refusal then ended `writes_refused` for 6 s.
That now takes a whole round. No flood since has shown the fault, but neither did two on the earlier code.

**Forms of over 8 KiB** had no floor in the queries' memory, and gave up after 2 s even while others moved. They now wait in turn, as queries do. My first floor, a fifth, left no room for any large form beside the answers' floors.

## What went, and what remains

Gone are the lanes' queues, orders and refusals, backfill's widening, outflow and backlog test, the senders' table and spare points, the delayed refusals, and the leader's count of what is in flight.
The queue moved below the node, so every seed of the simulator runs it, and `TestGoodputHoldsThroughAnOverload` draws overloads.

| What remains | Why |
|---|---|
| The queue, with its handicap and its workers for large bodies | A refusal before parsing is cheap, and a flood must not delay others |
| The door, with its laggards | Whole requests, and one group's trouble stays its own |
| Credit | It bounds the queue in the store |
| The ramp | See above |
| Silent and dead groups | A failover keeps its 3.5 s, and a dead group costs no wait |
| `/v1/admit` | It is public, and [spares a full router the bodies](saturated-router.md) |
| Memory for uploads | Stalled ones must give way |
| [The beat, and the headcount](pools.md) | They save work, and refuse nothing |

A body that is dropped for lack of memory gets its refusal when the others do. That does the work of the delayed refusals. I did not try it on a router whose link is the bottleneck.
