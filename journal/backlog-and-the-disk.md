# A backlog gave way on the processors, but not on the disk

At `f6cdc6b4`, with 40 million meters on 16 cores, 75 minutes of backlog arrived at 3.86 million points a second with a clean audit. But one window's live p99 was 1,014 ms against a gate of 250,
and 235,421 points were answered `overloaded` and sent again. Three stores and the cold store shared one disk.

## What the live points waited for

The windows with a wait of over 250 ms ended at 60, 110, 120, 140, 190 and 250 s.

| Suspect | Evidence | Verdict |
|---|---|---|
| Apply, paused for a checkpoint | A read waits until all that is committed has been applied, and the longest of 15,522 reads of one meter took 82 ms | No. This was my first guess, from the code |
| Garbage collection, or full processors | The same reads. The servers used 3.7 cores at the end of the worst window, and 12 otherwise | No |
| Cutovers | Their worst p99 was 449 ms, less than that of all the live batches beside the backlog, 701 ms | No |
| The generator | It used 1.6 of 14 cores. Its 256 connections fill once answers take 480 ms, which adds to a wait that is already late | Not the cause |
| The log's syncs | All that remains between a write and a read | Yes |

That run's logs were gone, so I ran its first two minutes again on another machine, beside a loop that timed a small sync. Neither of two runs missed the gate: their longest waits under the backlog were 206 and 152 ms.
But the servers wrote 490 to 670 MB a second, where the live fleet alone wrote 110, and our disk takes about 750. From 40 s on, each run's worst window had many threads blocked in syncs,
chiefly of files being sealed. With the data in memory, the longest wait was 125 ms. With scattered ids it was 2,736 ms on the disk and 164 ms in memory, though the host withheld much processor time from the first of those.

So the backlog ran the disk near its limit, and nothing held it back when the disk fell behind. **Why the disk was slow in those seconds of the first run is not known.** Its late windows fall about when all groups merge their
annexes a second time, copy the results to two followers and the cold store, and remove the inputs.

A loop of small direct writes and syncs, on our own disk:

| Beside | Median, ms | p90 | Longest |
|---|--:|--:|--:|
| Nothing | 1.2 | 4.7 | 9 |
| 18 writers that sync every 2 MiB, 840 MB/s | 13.6 | 40 | 60 |
| 3 such writers, 700 MB/s | 2.7 | 5.1 | 44 |
| 18 tasks that remove files of 30 MB, with pauses | 1.5 | 74 | 130 |
| 3 such tasks | 2.8 | 11 | 21 |
| 18 writers of files of 300 kB, each synced | 1.7 | 4.9 | 12 |
| 16 uploads of 8 MiB, all syncing, twice | 5.5; 22 | 30; 64 | 90; 73 |
| The same, two syncing at a time | 7.4; 8.2 | 16; 15 | 25; 35 |

The many small syncs of a checkpoint, which we had suspected, do no harm. What matters is how many bytes are ahead of the log. Each writer kept to 2 MiB, but a store had up to eighteen writers.

## The changes

1. **A node's annexes take turns at the disk,** 3 MiB at a time, and removals do too. After a turn of over 20 ms, the disk is left alone for four times the excess. Other files take no turns: flushes are spread by the clock, and must not wait for a backlog.
2. **A leader holds back large postings while commits are slow,** that is 40 ms slower than its quickest. The router's credit could not do this: it allows 200 ms of queue, and is meant not to shrink in a stall.
3. **Fewer checkpoints.** One was taken for each 64 MiB of postings, and wrote every unmerged posting and the open window. Now it takes 256 MiB of log, or 96 MiB of postings in memory.
   A leader stops posting at 128 MiB, before Apply would pause at 160. That pause was not the cause here, but a backlog could bring it about. Calls wait 2 s for merges before they are refused.
4. **The cold store syncs two large uploads at a time,** not sixteen.

To time them, I replaced the files' sync by a queue that all the processes share, of 500 MB/s that fall to 40 for ten seconds in each thirty. The cold store was outside it.
These are single runs of about a minute, with 8 million meters on five CPUs of a crowded machine. Each row lists the longest wait of the worst windows.

| | Longest live waits, ms | Longest sync of the log |
|---|--:|--:|
| No backlog | 282, 281, 269 | 186 |
| Before, in its first minute | 6,403, 3,468, 1,220 | 485 |
| Turns alone, with no rests | 2,895, 2,517, 946 | 449 |
| Holding postings back, alone | 973, 677, 553 | 365 |
| Both | 642, 450, 333 | 366 |
| Both, and fewer checkpoints | 1,531, 1,067, 625 | 420 |
| All, with rests after slow turns, and one large posting at a time after a slow one; two runs | 672, 528, 519; 688, 461, 416 | 308; 297 |

Apply never paused in any of them. While the disk was fast, each took 1.6 to 2.1 million points a second at best. The runs differ in when the slow seconds met the flushes, so they show no gain from fewer checkpoints, and may show a loss.
A disk that suddenly becomes twelve times slower still costs live points more with a backlog than without, probably for what is already in its queue.

In the simulator, on disks of 2 MiB/s, the median live wait beside a backlog fell from 473 to 108 ms, and the backlog went half as fast.

## At full size

Single runs of `9aa166ed9` and `e5657c28e`, on the second machine, with 40 million meters on 16 cores. That machine had not shown the stall, so these show that the changes do little harm there. Only the slowed disk above shows that they help.

| Backlog | Points, seconds | Million a second | For each CPU-second | Worst live p99; longest, ms | Audit |
|---|--:|--:|--:|--:|---|
| 75 minutes in order of time | 1,070 M, 341 | 3.14 | 352,000 | 145; 204 | Clean |
| 40 minutes, scattered ids | 571 M, 249 | 2.29 | 293,000 | **252**; 288 | Clean |
| 60 minutes, meter by meter | 850 M, 145 | 5.88 | | Unknown; 138 | Cut off |
| The same, sent again | 856 M, 136 | 6.31 | | Unknown; **298** | Cut off |
| 30 minutes in order of time | 422 M, 111 | 3.81 | | Unknown; 167 | Cut off |
| Half of that, sent again | 211 M, 50 | 4.22 | | Unknown; **400** | Cut off |

My time limits were too short. Two runs ended before their reports, and the live fleet stopped when 91% and 67% of the first two backlogs had come, and about 60 s into the first resending. The two whole runs had no point answered `overloaded`.

From 40 to 130 s, the first run took 6.6 million live and late points a second, against 6.5 in both runs before the changes, and wrote 485 MB a second, against about 590.
Its whole rate is lower than the 3.86 million at the top, and a point cost a fifth more. That run was on another machine, and the old code was not run as deep on this one, so **a loss in the later minutes is not ruled out.**

The processors bind at first: the servers used up to 14.7 cores. In the last third the backlog fell to 2 or 3 million a second, as it did in the last minute of the run at the top. Probably the smaller collectors have finished by then, and each of the others waits for its answer.

## What is left

- Sending a backlog again delays live points more than the first sending, and the cause is not known. It makes no postings, so nothing above holds it back. Repeats of its last 15 minutes take the live path, and are looked up in Apply.
- Scattered ids write 575 MB a second, and miss the gate by 2 ms.
- A very large annex is still removed in one piece.

## The price

- A backlog is slower on a disk that is its bottleneck. So are imports into hot time, and the repair of a replica's annexes.
- A checkpoint's postings wait for turns too. One took 27 s on the slow disk, where the longest had taken 10.
- Under a backlog a group keeps up to four times as much log, and up to 160 MiB of postings in memory where it kept 128.
