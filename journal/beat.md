# One beat for the cluster, and credit from each leader

Real collectors send about a hundred points a request to many routers. Tried that way, the first release did 115,000 points a CPU-second, a quarter of its
figure for large requests. A profile put only 15% of the time in work by the point. The rest was wake-ups: for each request, message and sync. And when a store was short of time, the
routers' [window](router-batching.md) shrank with the delay, which left the store to its background work and turned 100 ms into seconds.

"Quiet" figures are from a 32-core virtual machine that ran nothing else. "Busy" ones are from four CPUs of a machine that other work kept loaded, where the same code takes
up to twice as long; compare those only within a row or a table. Every audit, of a sample, was clean. Only the runs under faults were long enough to seal.

## The floor

With 16 stores, 6 routers and 800,000 points/s, one beat of 40 ms leaves 8,000 requests, 2,700 calls, 1,800 Raft frames and 400 syncs a second. A bare program that did only
that, with a trivial store, was measured at 17 µs a request, 35 µs a call, 15 µs a frame, 0.6 ms a sync and 0.3 µs a point: 0.75 cores, or **1.07 M points a CPU-second**.

## What each change gained

| Change | Measured on | Before | After |
|---|---|--:|--:|
| The beat and credit (`5cb2f44`) | Busy; 7 stores, 3 routers, 400,000 points/s; points a CPU-second | 130 k | 232 k, 239 k |
| A millisecond of timer slack (`1c792bb`) | Busy; 16 stores, 6 routers, 600,000 points/s | 197 k, 198 k, 199 k | 227 k, 234 k |
| Columns coded in one pass (`8ec2fb3`) | Busy; `BenchmarkCodec`, ns a point to encode; to decode | 56; 22 to 26 | 45 to 51; 15 to 19 |
| No heartbeat to a follower that has just acknowledged (`def9169`) | As the slack | 231 k, 245 k | 259 k, 260 k |
| The first three, with the front's loop | Quiet; 16 one-core stores, 6 routers, 12 M meters, 150 queries/s, 36 s | 102 k, 115 k, 117 k | 322 k, 334 k, 343 k |

In the last row the median wait rose from 17 ms to 37, and the p99 from 50 to 73. At `06510d0`, in runs of 50 s, it gave **348 k, 363 k and 372 k**, and 365 k to 415 k once every meter had been seen.
That is with no heatwave, and is a third of the floor. A beat of 50 ms gave 322 k, 378 k and 411 k at a median of 43 ms, which is no clear gain.

Single quiet runs of 50 s at `def9169`, with 20 s of heatwave and 500 queries/s for the whole fleet:

| Traffic | Points a CPU-second | p50; worst p99 of 10 s, ms |
|---|--:|--:|
| The whole fleet on 4 cores, 5,000 points a request | 1,120 k | 49; 135 |
| The whole fleet on 6 cores, collectors | 683 k | 51; 159 |
| The whole fleet on 24 cores, 60 routers and 6,000 connections | 254 k | 45; 195 |
| One point a request, 30,000 a second | 26 k | 38; 84 |
| 16 stores and 6 routers as above | 292 k | 37; 94 |
| … with TLS, tokens and clocks 50 ms apart | 232 k | 34; 270 |

In the last, 8,000 handshakes on six cores made some first requests wait for 11 s.

## Against the first release

Rows of `tools/traffic.sh`, shortened to 55 s for the first and 45 s for the others, with the heatwave in the last 30 or 25 s. Quiet; `af08deb` and `39605c5` took turns three times.

| Row | Points a CPU-second, before | After | Worst p99 of 10 s, ms, before | After |
|---|--:|--:|--:|--:|
| `collectors` | 133 k, 137 k, 143 k | 420 k, 416 k, 391 k | 59 to 64 | 84 to 94 |
| `peak`, with 500 queries/s | 612 k, 666 k, 637 k | 848 k, 905 k, 867 k | 33 to 72 | 76 to 108 |
| `batch-1` | 5 k, 5 k, 4 k | 4 k, 4 k, 4 k | 17 to 19 | 98, 82, 305 |

The last row gained nothing, and its tail is worse. Its 256 connections can carry only 6,400 requests a second on the beat, and are offered up to 10,000. So the router leaves the beat, and each trial probably leaves a backlog.
They have since got [a part of the beat](write-path.md#senders-with-too-few-connections).

## The phase

Wall clocks on real machines differ by a whole beat. I first meant to send the phase in each frame, and have a node move up to a peer that is less than half a beat ahead.
But a frame that waits 25 ms for its reader then looks 15 ms ahead. So frames carry the whole monotonic time, and a node takes the highest that it hears. A delay can only make a peer look behind.

## Who waits for the beat

A sender that waits for each answer would lose nine tenths of its rate. The earlier test for such senders, an empty last quarter of the beat, seemed sure to fail when a router shares its core with stores that work at
fixed phases. The router now compares the rate of requests with and without the beat, and only while a fifth of them come from connections that sent within the last 200 ms.

| Busy; 3 stores on 4 CPUs; points a second | First release's path | With the beat and slack |
|---|--:|--:|
| One waiting sender, 10 points a request | 5,350, p50 1.6 ms | 5,910, p50 1.6 ms |
| Eight, 100 points a request | 258,000 | 270,000 |
| Eight, 5,000 points a request, on 3 CPUs | 1.8 M, 1.9 M, 2.1 M | At first 0.92 M, 0.95 M; now 2.1 M, 2.2 M, 2.4 M |

My first trial demanded four standard deviations from a measure of two beats, and let its verdict stand for 16 s. It could not see a halving at a few hundred requests a second, which a run beside other stores showed.
It now measures for longer, and a verdict stands for half a second at first and twice as long each time that it is repeated.

The price: a few waiting senders beside many scheduled ones on one router get 25 answers a second each. They need more connections, or larger requests.

## Go's monitor thread

It woke 21,000 times a second over 22 processes, since it asks for 20 µs of sleep whenever a process has work. Each row is one busy run, against 198 k.

| Option | Points a CPU-second |
|---|--:|
| Write and sync in one call (`RWF_DSYNC`) | 188 k |
| The same, unknown to the runtime | 198 k |
| Phases at 8 and 16 ms, not 5 and 10 | 198 k |
| Timer slack of 0.25 ms | 209 k |
| **Timer slack of 1 ms** | **234 k** |

I had expected the sync to be the cause. Slack also misleads `perf`: sleepers wake on its timer's interrupt, so bursts shorter than its period go unseen, and it showed 2,700 ns a point where the kernel counted 4,100.

## Real links

One machine flattered again. With 18 stores and 22 routers on one-core machines, and collectors' traffic from 40 M meters, a beat's calls arrived all through it, and each 5 ms of them became an entry.
Bursts failed the routers' trials. And 500 queries a second made 1,500 pages, each of which had a round of heartbeats. Single runs of 120 s; the first had 16 stores and 24 routers.

| Build | Messages a second from a store that leads no group; one; two | Longest wait in each 10 s of the heatwave |
|---|--:|--:|
| Latecomers joined over 5 ms | 640; 1,350; 2,200 | Failed before it |
| Two entries a beat at most, and every second beat for a crowded store (`8c8b073`) | 450; 1,000; 1,550 | 0.6 to 2.1 s |
| Trials only for hurried senders, and reads confirmed with entries (`06510d0`) | 240; 620; 1,030 | 0.5 to 1.4 s in the first 30 s |

In the last run the median was 74 ms and each window's p99 was 154 to 202 ms. In the heatwave they were 90, and 241 to 393, which misses the gate: the routers' machines were 70 to 85% busy with
the collectors' own packets. The first 10 s, in which every connection opens and every meter is new, had a p99 of 2.4 s.

## Credit

A leader lets the routers have in flight what it stored in its best recent 200 ms of work. A stall of 3 s does not lower that. On one core for all four processes, 25 s of 1.2 M points/s left
the throughput at 690,000 to 1,000,000 a second, and the gate was met again once the backlog had drained. I kept 200 ms, though a modest sender then waits 220 to 480 ms beside a flood. With 100, a disk whose
syncs take that long would shrink the credit as the window shrank.

## Under faults and backlogs

These rows of `tools/traffic.sh` ran side by side at `0321975`, three times, long enough to seal. The host took 26, 752 and 361 s from the machine's processors in those runs. Every audit was clean.

| Row | Worst p99 of 10 s, ms | Also |
|---|--:|---|
| `collapse` | 253; 1,638; 682 | In the first run the longest wait was 269 ms at the kill and 419 at the return. 45 queries failed in the second |
| `collapse-moving` | 350; 1,122; 749 | 58 and 7 queries failed in the later runs, and the second ended with work 34 s overdue |
| `backlog` | 186; 2,956; 2,389 | |
| `resend` | 32,067; 23,567; 60,000 | 3 to 5% of the points were retried, and in two runs the client gave some up |

A death no longer collapses the cluster, but only one of these twelve runs met the gate. The resend is far off. Its processor time suggests about 15 µs for each resent point, which I have not profiled.
Credit counts points, so it lets in far too much of a traffic that costs many times the usual.

## Backfill by its cost

So beside live points, a lane now keeps backfill to an allowance that follows how long its calls take: about 50 ms more than the lane's quickest. Points over 10 s old count as backfill while fresher ones come,
since much of a resend is under a minute old. The bench had also made live batches wait for the resend's connections. It now keeps the two apart, on both sides of this table.

The runs had 1.5 million scattered meters at 3 s, in requests of 5,000, with the servers on three busy CPUs. The full `resend` row has not been run again.

| Traffic | Worst live p99 of 10 s, ms: before | After | Longest wait of the backlog, s: before | After |
|---|--:|--:|--:|--:|
| 45 s resent in 2 s | 7,177; 4,970 | 230; 290 | 7.9; 5.5 | 8.3; 6.7 |
| 60 s held back, sent in 2 s | 103 | 105 | 0.15 | 0.65 |
| 120 s held back, sent in 1 s | 297 | 424 | 1.8 | 2.1 |

With 80 ms in place of 50, the resend gave 388. A true backlog ends up to half a second later, probably because the allowance starts small. [A later entry](write-path.md) goes on from here.

## What went, and what stayed

The window, the pacer's turns, the sampling of a body's lines, the flood test, the second lane for backfill and the probes that rode on requests are gone. [Relays](fan-out.md) stay, and so does a
bound on small calls for each core, since separate machines defended both. Relayed points now wait up to 55 ms, not 45, and make 27 calls a second to a group, not 45. Points for a healthy group
beside an overloaded one wait up to 50 ms, not 20, since that router keeps the beat. The tests' limits changed with those.

The path has fewer rules but is no shorter: about 2,400 lines, against 2,000. It gained counted answers, fair shares and callbacks.

## Not built

- One frame for all the groups that a router and a store share. Each group still has its own call, and in the runs above two to five stores led two.
- Calls with no goroutine of their own, which the profile puts at about 5%.
- Handing the leader's decoded points to Apply, about 3% on large requests. The profile by the point is flat, and parsing is its largest part.
