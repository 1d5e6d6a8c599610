# What limits a backlog at full size

[The last entry](backlog-and-the-disk.md) left three questions: why the rate falls during a run, what binds with scattered ids, and why a resend delays live points.
These runs of `bcc16049` had 40 million meters on 16 cores of a quiet machine with one disk. A temporary patch counted where each leader's one task for late points spent its time. There are six groups, so six such tasks.

## The rate falls because the collectors finish

Sixty minutes in order of time came at 2.90 million points a second. The audit was clean, and one window of 26 missed the gate, at 293 ms.

| 20 s up to | Backlog, M points/s | Cores | Of six tasks: comparing; held back by slow commits; by merges | Points in a posting |
|--:|--:|--:|---|--:|
| 40 s | 3.1 | 11.2 | 5.5; 0; 0 | 27,000 |
| 80 | 3.8 | 11.6 | 4.8; 0.1; 0 | 20,000 |
| 140 | 3.0 | 9.2 | 3.6; 0.3; 0 | 17,000 |
| 200 | 2.5 | 8.9 | 3.4; 0.1; 0 | 12,000 |
| 260 | 2.9 | 11.4 | 3.7; 0; 0 | 5,000 |

Merges never held a posting back, and a store's profile at 200 s was nearly that at 60: comparing and writing postings took 43%, and merges 32%.
But collectors differ eightfold in size, and each waits for its answer. The small ones finish early, so the queues empty and postings shrink. The run lasts as long as the largest collector's 3,840 requests in turn, at about 77 ms each.
Most of that is the wait for the group's task. So the task's cost for a point binds, and neither the 16 cores nor the depth of the backlog does.

## Scattered ids wait for that task, and for the disk

Thirty minutes came at 2.30 million a second, with a clean audit and two windows of 17 over the gate, at 251 and 272 ms. The servers used 6 to 11 cores, and wrote 420 to 720 MB a second to a disk that takes about 750.
A commit took 13 to 43 ms, against 5 to 19 with regional ids, and slow commits held the tasks back for up to a fifth of their time. Each request waits for the slowest of all six groups.
Scattered ids share no prefix, so a point costs twice the bytes in each of three logs and four copies of an annex. Only another format would change that.

## A cheaper comparison

None of these changes a stored byte.

1. A batch is a few requests that are each nearly sorted. A merge sort that skips what is in order replaces the general sort. In profiles of 18 million regional points it took 0.55 s, against 1.8.
2. A writer that knows its most rows stops gathering totals once they have too many cells to be kept.
3. The sorted points are copied once, in short loops whose cache misses overlap. Before, each later pass fetched each scattered point from its place of arrival.

`BenchmarkLate`, in ns of one thread for comparing and posting a point. The builds ran side by side on a crowded machine. The first two changes were not timed apart.

| | Before | With 1 and 2 | With all |
|---|--:|--:|--:|
| Regional ids | 597, 651, 742, 796 | 479, 548, 650, 720 | 491, 571, 584, 627 |
| Scattered ids | 1,282, 1,358 | 1,054, 1,240 | 709 |

## At full size again

One run of each at `e1cd4e8c`, on another machine of the same kind. That commit has other changes too, and old and new were not alternated, so the gain from 2.90 is not proved to be this change's. Both audits were clean, and both runs passed the gates.

| Backlog | Points, seconds | Million a second | For each CPU-second | Beside the live fleet | Worst live p99; longest, ms |
|---|--:|--:|--:|--:|--:|
| 60 minutes by time, before | 856 M, 295 | 2.90 | 355,000 | 86% | 293; 328 |
| The same, after | 856 M, 255 | 3.36 | 368,000 | 96% | 156; 278 |
| 30 minutes by meter | 424 M, 66 | 6.44 | 874,000 | All | 76; 139 |
| That, sent again | 428 M, 101 | 4.26 | 403,000 | 83% | 248; 338 |

Scattered ids were not run again, and six whole hours never have been. Of the six tasks, 1 to 1.6 still wait for an earlier posting's commit while calls are queued. Letting a batch of a few thousand points go at once is the next thing to try,
though it would load the disk more.

## A resend is slow only in its last 15 minutes

At full size, 20 minutes arrived in under a minute, and were then sent again. Three minutes later that had not finished, and my time limit ended the run before its audit. The longest live waits were 336 to 393 ms in each 20 s.
The tasks for late points were idle for most of it, and Apply took 77% of a store's time. The last 15 minutes are in the open window, where each repeat is looked up in the window's files, in the one task that also applies the group's live points.

With 4 million meters on five crowded CPUs, 17 million such repeats took 34 s and 42 to 45 CPU-seconds in two runs, against 10 s and 6 to 8 for their first sending. The live p99 rose from 92 and 128 ms to 198 and 220. Both audits were clean.

I guessed that the long waits were those of the bench's own repeated batches, which queue as backfill. In that small run none of the 40 slowest was one, nor was any of the 150 over 250 ms in the full-size run by meter.
The router lets backfill add 50 ms to a call. A lower bound would also slow the recovery from every short outage, so I left it. The real cure is to recognise repeats at the leader and outside Apply, as for late points. That was not built.

## The trickle and the feed

Three runs of each at `9dcd58e0`, on five CPUs that other work shared.

- A lone late point took 8.2 to 9.2 µs to post and 3.4 to 3.5 to merge, and wrote 71 B. There were at most 45 annexes. One meter's day took 110 to 121 µs to read, against 11 to 14 with none.
- `wattshed bench --saturate` stored five minutes of 6 million meters. Twelve consumers then got 120,403,093 readings, exactly as many as were acknowledged, in 27.7, 27.6 and 27.2 s. Each time the stores used 15 CPU-seconds, the router 33 and the consumers 46 to 49.
