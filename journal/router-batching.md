# How a router batches, waits and refuses

[The beat and credit](beat.md) have since replaced the window, the pacer and the short beat of this entry.

A router must turn any mix of requests into few, large calls, add no delay when idle, answer within 4 s whatever a group does, and
keep its goodput under overload. Each group has a **lane**: a queue, and the rules below. Figures marked *simulated* come from the real
router on a fake clock, with groups that only take time (`go test ./internal/role/router -v`).

## Overload: the backlog hid in flight

The first lane allowed 8 calls in flight and refused once its queue was old. I thought that was enough. It collapsed (`82aa56b`): the
8 calls grew until they held seconds of work, the queue looked short, and the group spent its time on calls that had timed out.

Now a **window** bounds the bytes in flight to what the group stores in one round trip plus 100 ms, judged from the delay of its
answers (`ace122f`). The backlog stays in the lane, where its age can be seen.

| Simulated, 10 s; capacity is 500 requests | Calls bounded: stored whole | refused in part | Bytes bounded: stored whole | refused in part |
|---|---|---|---|---|
| 3 times capacity | 260 | 437 | 524 | 16 |
| 10 times | 174 | 3,206 | 520 | 0 |

The round trip is the lowest delay seen. A minimum over the last few seconds would creep up under a standing queue, so it is raised
only by a call that could not have been smaller.

With scattered ids every request touches every group. If each lane refused for itself, most requests would lose a part, and clients
resend whole requests. So when *every* group is behind, a request is refused whole and unparsed; one lane refuses by itself only
later. The first threshold was 150 ms. On a busy machine short stalls then caused refusals, and InfluxDB's clients wait seconds before
they retry. It is now 300 ms, or sooner if the queue's length shows a flood.

Real processes then showed what the simulation could not, since its processor is infinitely fast. With all servers on two cores of a
crowded machine and 2,000 connections, goodput fell to 42,000 points/s. The handlers kept the router too busy to read its groups' answers.
So the groups looked silent, a silent group is excused as being in an election, and every request was parsed and then refused. Two changes
(`a10d9a1`): silence no longer excuses a flood, and a large body is judged by 16 sampled lines, so one lane with room cannot hold the door
open for all. The sample also lets a region's overload, or a backfill, be refused unparsed.

After that, on the same two cores of a crowded machine, with `wattshed bench --scattered --partitions 2000`:

| Fleet | `--saturate` | Open loop, `--connections 2000` | Points offered for each one stored |
|---|---|---|---|
| 12 M meters that report once in 4.5 s; one run | 605,000/s | 500,000/s | 11 |
| 3.6 M meters that report every 0.9 s; three runs | 1.01 to 1.26 M/s | 416,000 to 486,000/s | 13 to 14 |

The client retries after 10 ms to 1 s, so the load is far above three times capacity, and the goal of 10% at three times was not measured
here. A refused point costs the router about 55 ns, mostly to receive it. In the second row the stores' CPU for a point also rose from about
1,400 to 3,300 ns. Retries there deliver a meter's points many reports out of order, which is the likely cause. [Later runs](traffic-shapes.md) looked into both.

## A dead group

A silent group is usually choosing a leader, so its points wait: a refusal would cost the client more than the election. But a
collector that sends one batch at a time, with scattered ids, would then send one batch in 3.5 s for as long as the group is dead. After
a call times out, the lane therefore refuses at once, and lets one trial through every 500 ms. The trial's request waits only 200 ms, or
every such collector would be caught by a trial in turn.

A test found that a request and its call timed out in the same instant, so the collector's next request came before the lane knew. Calls
now end 50 ms early.

## Backfill

Old points have a lane of their own, with 2 calls and a window that backs off at 25 ms. Refusing *new* backfill while live points waited
was not enough: what was already queued went on, and 42 of 500 live requests were refused (simulated). The queue is now held too. All
500 pass, within 233 ms, and backfill gets the rest of the group's time.

## When to call

With no call in flight a lane calls at once. Each call in flight doubles the bytes or the wait that another needs, which spreads the
calls over a round trip of any length with nothing to tune.

That is right when idle, and wasteful when busy. Four rules were run on real processes: 3 M points/s, scattered ids, 6 groups, all
servers on 8 cores of a quiet machine, 7 s a run, medians of 6.

| Rule | Router, ns a point | Stores, ns a point | p50 wait |
|---|---|---|---|
| Doubling, from 8 kB or 1 ms | 409 | 1,806 | 14.7 ms |
| Doubling, from 256 kB or 8 ms | 408 | 1,730 | 14.4 ms |
| All lanes call together, every 4 ms | 397 | 1,652 | 14.6 ms |
| All lanes call together, every 10 ms | 373 | 1,438 | 20.0 ms |

I expected larger calls to be what mattered. Calling *together* mattered more; the likely reason is that the calls then share one network
write, one round of Raft messages and one sync on each store. A busy router now keeps such a **beat**, of 2.5, 5 or 10 ms and never
longer than its typical call (`b75be53`). A router with fewer than 4 requests open keeps none.

### A longer beat for senders that do not wait

When the stores became faster, calls took under 5 ms, the beat shortened, and messages, syncs and scheduling rose to 36% of the time at 4 M points/s. Collectors
on a schedule would lose nothing by 10 ms. A sender that waits for each answer would lose up to four fifths of its rate, and the router is not told which it has.

It can see it, though. Under a 10 ms beat, waiting senders all send just after their answers, and the last quarter of each beat is empty. So a busy router tries the
longest beat for 160 ms, and keeps it while a tenth of the requests come in that quarter. A trial that fails is repeated after 5 s.

| Open loop, single runs | Beat no longer than a call | With trials (`797c882`) |
|---|---|---|
| 1 point a request: points a CPU-second; p50, p99 ms | 2 k; 3.3, 10.8 | 4 k; 9.0, 15.8 |
| 100 points a request | 88 k; 5.8, 23.7 | 128 k; 11.0, 25.9 |
| 40 M meters: share of samples in messages, syncs and scheduling; p50 ms | 36%; 5.9 | 26%; 14.6 |

The last row's two runs had the same points a CPU-second, 710 k, since the machine was busier in the second and parsing alone took a quarter longer. The saving is paid for in the median wait, and it does not raise the highest load, where the beat was long already. Eight waiting senders lose under 5%, in simulation. The first version began a
trial as soon as a router was busy. A sudden flood then lost a sixth of its goodput in an existing test, probably because the window learned its round trip from a large first call.

## Scattered ids and hundreds of groups

A 1-core node manages about 12,000 exchanges a second. With 60 routers and 900 groups, a router in the heatwave gets 13 requests a second,
and each touches nearly every group: 12,000 calls.

- **Linger.** A router-wide pacer gives the lanes 5,000 small calls a second, in turn. A lane gathers points while it waits.
- **Relay.** The routers share out the groups. Each sends one message to each other router, which gathers for 10 ms and calls its groups.

`go test ./internal/role/router -bench FanOut -benchtime 1x`, simulated, 4 M points/s, groups that answer in 4 ms, no CPU time:

| Routers, groups, points a request | Option | Exchanges a router and second | Calls a group and second | p99 wait |
|---|---|---|---|---|
| 12, 180, 5,000 | Linger | 5,246 | 350 | 40 ms |
| | Relay | 2,851 | 96 | 18 ms |
| 60, 900, 5,000 | Linger | 5,250 | 350 | 184 ms |
| | Relay | 2,899 | 91 | 17 ms |
| 60, 900, 100 | Linger | 6,074 | 405 | 178 ms |
| | Relay | 5,379 | 62 | 88 ms |

Linger alone uses up three quarters of the 250 ms limit before any real delay. Both are kept (`a44df63`): the pacer is the floor, and relays
switch on only while a router is calling 128 groups at once, so regional ids and small clusters never take the hop. At first a call to a relay
counted as one turn of the pacer, and small requests drove routers to 9,440 exchanges a second; it costs both routers, so it now counts as two.

A relay adds no way to lose a point. Each row names its partition, so a relayed batch is an ordinary batch. If the relay has not answered
in 200 ms, the sender runs the relay's code itself and leaves it out for 10 s. That also stops one slow group from holding up its relay's
other groups. Fewer leading nodes, the third option, was not built: it concentrates the leaders' work, and changes placement for all traffic.

With 150 stores and 8 routers as real processes, at 100,000 points/s, the audit was clean with relays and without. The machine was too busy for
its waits to mean anything, so the gain is shown only in simulation. [Later runs](scaling.md#scattered-ids-at-a-light-load) compare the options by their processor time.

## Points that are not yet sure

Such points are held while a newer view can be expected in time, and the rest of the request goes at once. All lines are placed under one
view in each pass, and a group's parcels go one after another, so two lines for one point cannot swap.

A point beyond cluster time plus `max-future` used to be held for control to judge. When pledges came in, that was wrong: with control down,
cluster time stands still, so after 10 s *every* live point would have waited for a control that could not answer. The doubt is now measured
from the partition's own bound (`961583f`).

## Memory

A body is read whole before any of it is parsed, since a broken one must store nothing. Its buffer grows only as bytes arrive, and goes back
before the wait for the groups. I ran 6,000 senders at 2 kB/s, 24 senders of 32 MB and 2 of 16 million bad lines against one router, beside a
live collector. The counted memory kept to its bounds, yet the process reached 2.3 GB. `sync.Pool` keeps a private buffer of each size for every
processor. With buffers over 2 MB left to the collector (`3f94748`) it reached 1.4 GB, and 275 of the 279 live requests were stored at the first try.

## What a real router costs

`wattshed bench` at `b75be53`: 2 M points/s, 2,000 partitions, all servers on 8 cores of a quiet machine, two runs of 6 s. The CPU time is the
whole router process's, kernel and start-up included.

| Traffic | Router, ns a point |
|---|---|
| Regional ids, 5,000 points a request | 490, 491 |
| Scattered ids | 466, 440 |
| … of 96 bytes | 612, 551 |
| … with values of 17 digits | 668, 611 |
| … in gzip | 827, 729 |
| … 20,000 a request | 336, 358 |
| … 1,000 a request, up to 6,000 connections | 702, 704 |
| … 100 a request, at 1 M points/s | 1,962, 1,952 |
| … 1 a request, at 20,000 points/s | 123,000, 117,000 |

The goal was 120 ns, and it is missed. Parsing, placing and encoding alone take 141 to 167 ns on that machine (`go test ./internal/role/router -bench Write`).
The rest is system calls, waking threads, and caches that are cold for each request: `perf` put 37% of the router's samples in the kernel. With one
point a request, the write handler is under a fifth of the profile, and the rest is `net/http`, the scheduler and the kernel. Only another HTTP server
would change that row much.
