# Which traffic is dearest, and what overload costs

[The tables](../docs/benchmarks-traffic.md) have the figures. This entry says what they changed.

## Overload

On two cores, goodput had fallen to 40% of the peak, and the suspect was the hot tier's slow path. A profile of that run (3.6 M meters every 0.9 s,
2,000 connections) showed two causes, and replays were not one of them.

- **The test was harsher than the goal.** Retries made the load 13 times capacity, not 3. A refused body must still be received. At 3.6 times,
  with meters that report every 6 s, goodput is 105% of the closed loop's. At 15 times it is 74%: the router's CPU time went from 21 to 54 s, and the stores' did not rise.
- **A meter's history has slots of 4.7 s.** A meter that reports faster than that fills its slots, so each of its points that comes out of order is
  looked up. Walking memtables and runs was over a tenth of the profile. On a quiet machine that run kept 60% of its peak (979,000 of 1,625,000
  points/s), and the stores' CPU time rose from 17 to 25 s. With `--late-window 2m`, whose slots are 0.63 s, it kept 73% (640,000 of 878,000, beside
  three other clusters), and the stores' time rose from 33 to 39 s.

The second was [eased later](memtable.md), but not removed. Finer slots cost memory for every meter, and the fleet reports every 5 s at its fastest.

## Replayed batches

A replayed point that has reached a run costs about 8 µs on each replica, with the group's log waiting behind it. Cheaper look-ups would still read two
pages a point. But a router cuts a replayed request into the same segments, byte for byte. So a replica keeps 128-bit digests of its last 100,000 to 200,000
segments whose points were all accepted, and skips one that it knows unless the floor has passed one of its points.

| A fifth of the batches come twice; side by side | Points a CPU-second | Stores, CPU-s | Median wait | Worst window's p99 |
|---|--:|--:|--:|--:|
| Look up each point (`08aafa8`) | 252 k | 206 | 46 ms | 414 ms |
| Digests (`ac1aaf3`) | 322 k | 153 | 15 ms | 125 ms |

The row now costs what ordinary traffic does. Segments of under 16 points, and batches that are cut otherwise the second time, still take the slow path.

## The collector

We guessed that a small heap was collected far too often. Marking and sweeping were under 1% of the servers' profile. With 100 points a request,
`GOGC=400` gave 104 k points a CPU-second and 3.3 GiB, against 104 and 114 k and 2.3 GiB without it. So the daemon sets nothing.

## What is left

- One point a request is the worst row by a factor of 30. Only another HTTP server would change the router's part of it.
- Long ids and long decimals miss the latency gate. They put the most bytes in the log, and clusters that shared a disk with them stalled at the same
  moments. The disk's write rate is the likely cause; we did not confirm it. Packing four clusters onto one disk was a mistake, and eight rows had to be run again.
- A store that returned at the peak needed 36 s to catch up on 20 s. Waits rose to seconds while it led no data group, so the leaders were slowed by feeding it.
