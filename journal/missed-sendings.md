# Why was collectors' p99 two steps long?

## The problem

Routers send collectors' points [every 80 ms](collectors.md), and storing them takes about 25. So no request should wait much over 110 ms. Yet the p99 was 122 to 169 ms on idle cores. On separate machines it was 180 to 210 in every window,
with the stores only 41% busy, which left no room under the gate of 250. [An earlier entry](traffic-rows.md#why-waits-had-risen) had put the rise down to the step itself, and did not do this sum.

## The cause

To save wake-ups, a router's loop leaves requests in their sockets until a round that just has time to read and parse them, with 1 ms to spare. At light load that round began 4 or 9 ms before the sending.
A request that had lain there for 70 ms, and then missed the sending by a millisecond, waited 80 more. A query, the garbage collector or the network's own work on a one-core node is enough for that.
We inferred this from the figures and the code, and did not trace single requests.

## The change

The first round now has a quarter of the step to spare. In a step of 80 ms the rounds begin 40, 20, 9 and 4 ms before the sending, so a request that misses it has lain unread for only a few ms. The round at 1.5 ms is left out there.

| Run | p99 before, ms | After | Thousand points a CPU-second before | After |
|---|--:|--:|--:|--:|
| 2 M meters on 3 stores and a router, both programs side by side on a busy machine | 154, 113 | 105, 109 | 384, 393 | 387, 383 |
| The `collectors` row for 40 s, alternately, on a host that withheld about a fifth of the processor time | 18,240, 221, 264 | 306, 148, 208 | 178, 403, 376 | 350, 474, 374 |

The run with 18 s had an overloaded generator, and says nothing about the change. The median did not move, and the extra rounds' cost is lost in the noise.

## Other options

| Option | Why not |
|---|---|
| Steps of 40 ms | They cost 15% more processor time, and have the same fault: their p99 was 94 to 99 ms, where 65 should do. Stores with many callers also ask for every second beat anyway |
| Sending what was missed on the beat in between | Requests over TLS are parsed as they come, so the router could not tell what had been missed, and would send on nearly every beat. Not built |

## What still wakes a node

We also looked again for the goal of 0.8 M points a CPU-second. Six stores and two routers at 267,000 points and 50 queries a second made 6,400 switches of thread a second. Of those, 29% were waits for the network or a timer,
24% Go's monitor thread, 24% the second thread looking for work, and 6% the log. One thread in place of two gave 321 and 356 thousand points a CPU-second against 312 and 346, which repeats the earlier finding of no clear gain.

Go's tracer counted the moments at which an idle process woke, with no queries.

| Wake-ups a second | All | By a frame | By the log | By the beat's timers | By other timers, and unknown |
|---|--:|--:|--:|--:|--:|
| A store | 130 | 57 | 25 | 6 | 42 |
| A router | 122 | 36 | | 40 | 46 |

Putting the check of free space on Raft's tick, and the router's watch for a cut on the beat, would save 8 and 18 of those. We estimate half a percent for that, and did not build it. Nothing that we found comes near the third that the goal needs.
