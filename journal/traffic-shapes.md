# Which traffic is dearest, and what overload costs

[The tables](first-release/traffic.md) have the figures. This entry says what they changed.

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

## What was left after the first pass

- One point a request is the worst row by a factor of 30. Only another HTTP server would change the router's part of it.
- Long ids and long decimals miss the latency gate. They put the most bytes in the log, and clusters that shared a disk with them stalled at the same
  moments. The disk's write rate is the likely cause; we did not confirm it. Packing four clusters onto one disk was a mistake, and eight rows had to be run again.
- A store that returned at the peak needed 36 s to catch up on 20 s. Waits rose to seconds while it led no data group, so the leaders were slowed by feeding it.

## Before and after the cheaper write path

"Before" is from `ac1aaf3` to `0833379`, with up to four clusters at once. "After" is `29e899f`, with three at once. All are single runs, and company
alone moved `scattered` from 442 to 481 k (alone, at `7d20600`) down to 384 k, so trust the direction more than any one ratio.

| Row | k points a CPU-second, before | After | Worst window's p99 in ms, before | After |
|---|--:|--:|--:|--:|
| `regional` | 354 | 512 | 36 | 20 |
| `scattered` | 316 | 384 | 41 | 97 |
| `shuffled` | 300 | 440 | 75 | 24 |
| `ids-10` | 322 | 477 | 54 | 21 |
| `ids-96` | 288 | 392 | 564 | 182 |
| `gzip` | 310 | 418 | 68 | 136 |
| `batch-1` | 3 | 5 | 40 | 390; 16 alone |
| `batch-100` | 104 | 188 | 18 | 19 |
| `batch-20000` | 468 | 668 | 60 | 41 |
| `connections` | 251 | 418 | 36 | 26 |
| `jitter` | 321 | 490 | 50 | 61 |
| `decimals` | 289 | 404 | 302 | 38 |
| `backlog` | 402 | 515 | 559 | 29 |
| `replays` | 322 | 462 | 125 | 58 |
| `all-new` | 344 | 460 | 94 | 34 |
| `secure` | 317 | 460 | 162 | 55 |
| `sealing` | 285 | 335 | 78 | 105 |
| `cold` | 274 | 304 | 237 | 222 |
| `half`, on 16 CPUs and then on 8 | 376 | 571 | 20 | 25 |
| `peak`, likewise | 394 | 738, 726, 760 | 1,449 | 375, 572, 468 |
| `reshape`, likewise | 381, 370 | 666 | 495, 1,517 | 382 |
| `kill`, likewise | 455, 420 | 706, 673 | | 2,006, 880 |

| | Before | After |
|---|--:|--:|
| `saturate`, k points/s on 2 CPUs | 856 | 1,721 |
| `overload`, and the load offered | 903 at 3.6 times | 1,982 at 1.7 times; 1,866 at 3.1 with 1,000 connections |
| `storm` | 630 at 15 times | 1,528 at 5.6 times |
| A killed store is ready after | Over 30 s, and 36 s | 14.0 and 14.7 s |
| Settled points a CPU-second over ClickHouse's, 500,000 meters | 0.94, 1.19, 1.46 | 1.45, 1.38, 1.31 (`7d20600`) |

- `ids-96`, `decimals` and `backlog` now pass the gate, even in company. The three clusters that included `ids-96` still all waited longer than
  usual, and `batch-1` missed the gate there, so the shared disk is still the suspect.
- `sealing` and `cold` gained least. They were also in the slowest company.
- We expected 1.6 to 1.8 times ClickHouse. That held in two of three rounds with 2,000,000 meters, and in none with 500,000. While writing, the ratio
  of the medians is 1.9 at both sizes. Sealing and idling afterwards take the rest, and ClickHouse defers little.
- We had noted that the virtual CPUs waited 146 s for their host in the first `peak`, as if that explained its miss. These three runs waited 0.5 to
  4 s and still miss. Two have their windows on record, from the 20th second on: 35, 42, 107, 572, 27, 27, 84, 27 ms and 29, 31, 68, 468, 28, 29, 77,
  25 ms. `reshape` was slow in the same fourth and seventh windows. So something recurs every 30 s, with cores to spare, and at 3 M points/s it does
  not show at all. Flushes meeting a limit of the disk would fit, but we did not confirm it.

## The stall at the scattered peak

Twice it came 20 s into the heatwave, with an echo 30 s later, so we suspected a flush or some other period of ours. Three more runs stalled at other moments. Moving
the data to memory, in alternate runs, removed it: worst windows of 212, 897 and 1,232 ms became 164, 27 and 27. In the one stall that `vmstat` caught, up to six tasks were blocked on the disk while
its writes fell from 380 to 270 MB/s. Three logs of 26 B a point share that disk. Sending a meter's number in place of its id would halve them, and is not built.

## Faults and overload at `0c5003d`

Rows of `tools/traffic.sh` on the quiet machine, shortened, and side by side on separate CPUs. Each figure is one run.

| Row | What happens | Worst 10 s p99, ms |
|---|---|--:|
| `collapse` | Six one-core stores at 3 M points/s; one dies while they seal, and returns | 98; 104 |
| `collapse-moving` | The same, with a scheme change every 10 s | 108 |
| `reads` | More queries than the stores can serve | 126; 107; 94 |
| `twice` | The fleet triples for a minute | 26,444; 5,163. Back within the gate 65 s later; at once |
| `collectors-secure` | TLS, tokens and clocks 50 ms apart, at 357,000 points a CPU-second | 70 |
| | Collectors from 40 M meters on 6 cores, at 810,000, for under a minute | 115 |
| | The same on 24 cores with 60 routers, at 262,000 | 132 |
