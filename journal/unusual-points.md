# Can a late or resent point cost twice a fresh one?

Not yet. A backlog now costs about 3.3 fresh points, where it cost over 4, and a fleet beyond the late window is taken 1.6 times as fast. A resent point costs what it did.

## The problem

Such points cost [4.4 to 5.5 fresh ones](cost-at-the-release.md#unusual-points), so [an overload outlasts its cause](the-fall.md#what-is-still-missed). A fleet that has a third of the capacity spare catches up only if they cost under 1.5.

## Where the time went

Three one-core stores took 2 million scattered meters by [recall's method](recall.md#measured). The earlier figure for a late point left out its merge, which comes later. This is a backlog that goes on, in order of time, in ns a point:

| Step | `8f602b28` | Why |
|---|--:|---|
| Merging 64 postings | 510 | Each row was a piece of its own, from another input than the last. The merged chunks have about six rows |
| Writing the posting | 210 | A chunk for each row |
| Sorting, and setting up the comparison | 140 | A dozen new arrays, although nothing was to be compared |
| Vacancies | 70 | |
| Taking the points from their sheets | 65 | One at a time |
| The log, the network, checkpoints, copies and the rest | 345 | A lone row takes about 20 bytes |

A fleet that was only just beyond the window cost 2,300, since a fifth of its time went to searches. There were two reasons.

- A vacancy ended at the floor under which it was found. The nearer a fleet came to the floor, the more often each meter was looked up again. So even a fleet that gained would have stalled there.
- A point that was overtaken by its meter's next one was sought in every annex of its time, and ended the vacancy.

## What was changed

| Commit | Change |
|---|---|
| `ce35e496` | A batch is sifted in order of arrival. Points in a known gap are only sorted and written. A gap keeps 58 slots of holes behind its newest point, and follows the floor by asking the table of meters, with no read |
| `72399049` | Points leave their sheets a column at a time: 14 ns, from 65, by the profile |
| `a6d62856` | Lone rows are joined before they become columns, within the old merge. **Replaced** by the next, but for its cheaper writing of a lone row |
| `7932654d` | Postings of lone rows are merged in slabs: each input is read for a while, and those rows are sorted. The sort deals keys out in one pass, by the byte values that occur |
| `640690e4` | An input is topped up only once it runs low. With postings of uneven size, merging fell from 2.0 to 1.6 times the comparison in one profile each |
| `aacd8b09` | Annexes are searched from the newest, and a search ends once it has found its point |

These are `BenchmarkLate`'s fleets, now of 24 rounds, in ns a point. The programs ran side by side three times on a very busy machine.

| Up to | Scattered: posting | Merging | Regional: posting | Merging |
|---|--:|--:|--:|--:|
| `8f602b28`'s code | 457, 475, 422 | 446, 457, 431 | 282, 403, 349 | 283, 382, 349 |
| Sifting | 319, 333, 310 | 445, 424, 456 | 246, 291, 232 | 352, 358, 267 |
| Joined lone rows | 311, 256, 306 | 427, 350, 421 | 194, 228, 192 | 282, 331, 265 |
| Slabs | 287, 213, 287 | 306, 266, 342 | 250, 242, 246 | 278, 278, 248 |

The new sort may cost regional ids up to 50 ns, since those of this benchmark come sorted already. With one repeat in 100 points, searching from the newest took posting from 531, 581 and 567 to 321, 319 and 326.
A trickle of lone points merges a tenth slower in slabs: 2,276 and 2,361, from 2,081 and 2,079. A backlog that comes meter by meter is unchanged, and one that is resent is within the noise.

## Measured

These are three alternating runs on a quiet 32-core machine, in the stores' ns a point. The host took time from both programs in the third, and the first of the release ran on memory that had never been touched.

| A point that is | `8f602b28` | `640690e4` |
|---|--:|--:|
| Fresh, the first 16 million | 401, 235, 211 | 222, 225, 217 |
| Fresh, the next 40 million | 468, 330, 334 | 277, 275, 281 |
| An hour late, the first 8 million | 1,157, 987, 1,249 | 792, 723, 931 |
| An hour late, the next 64 million, with most of their merges | 1,548, 1,401, 1,430 | 898, 927, 1,324 |
| Resent in other batches after a flush | 1,259, 1,036, 1,002 | 983, 1,077, 1,077 |
| New, between flushed points | 1,276, 959, 888 | 910, 956, 793 |

The last two rows are from other runs, of `aacd8b09`. Fresh points are no dearer. Other changes lie between the two commits, so their gain is not that of this work.

[The script](../test/known/long/senders-beyond-the-late-window-never-catch-up.py) stopped a fleet of 2 million points a second for 20 s, on stores that were 40% busy:

| | `8f602b28` | `640690e4` |
|---|--:|--:|
| Million late points a second, over 40 s | 1.29, 1.34, 1.21 | 2.18, 2.05, 1.51 |
| Seconds behind at the end | 34, 33, 36 | 16, 19, 30 |

So at 40% the fleet now about holds its lag, and **the goal is missed**. With a third spare it still falls behind.
The script's 9 GiB of disk fill after about 50 million late points, and writes then stop. These runs gave it 40.

## What was not kept

**A sweep of an early block** (`f4904600`, removed by `d5c3f3c4`). Once a 32nd of a block's meters had been looked up, each further look-up paid for recalling eight more in order.
A resend of two points for each meter cost 1,674 ns with it and 1,469 without, in one run each. We had taken the page for most of the cost. But a flood's look-ups already share pages, and decoding, packing and numbering a meter take about 700 ns on each replica either way.
What stayed is that the memory is granted in lumps, and that a sheet's probes load their rows together. Those two steps had 11% of one profile, and their gain was not timed by itself.

**A floor that waits** was not built.

- It needs a bound, since nothing is sealed or thinned meanwhile. With one, it is a longer late window by other means, and the cliff only moves.
- Every read of the change feed closes the time that is due. So it would do nothing for a cluster with a consumer, unless the feed came later than is promised.
- A fleet that is already below the floor still has to pass it at the speed of late points. Its lag would grow until then.

**A cap on a merge's inputs** changed nothing. We had guessed that the dips in the script's rate were postings waiting for a long merge, but a group had about 75 annexes at most, and the limit is 256.

## What binds

- **A late point is sorted and coded twice as a chunk of its own meter:** once alone, and once in about six. That is about 550 of the 900 ns, and no function has a tenth of it.
  A fresh point is copied to its meter's number, and coded once among twenty. Postings as sheets, with a late memtable on the leader, would do the same. They need a new format, and reads, mirrors and salvage that know it.
- **A resent point is looked up on both replicas that apply.** With two points for each meter, two thirds of its cost is recalling that meter. Judging repeats on the leader before the log would halve it, and needs a recall that Apply does not own.
