# What should a resent, overtaken or late point cost?

## The problem

A fresh point cost three stores about 300 ns. One that was resent after a flush cost 5 times as much, one that was an hour late 11 to 20 times, and a new one
between its meter's flushed points 19 to 27 times. An overload makes senders retry, so those points are what it is made of, and it then lasts.

A profile of the dearest kind had 2.7 µs on each replica that applies. Under half of that was reading, checking and parsing a page. The rest was the roster, sorting the batch,
and turning the point into values and back.

## The options

| Option | Verdict |
|---|---|
| A bound of each meter's filed times | **Kept,** at 2 B a meter. The newest time in the files is that of the most punctual sender, and ruled nothing out for one that was behind |
| Prove a point new by its meter's period, or by a mask of its phases | Not built. Jitter defeats the first. The second works until the stream that comes in between is itself flushed. Neither can prove a repeat |
| Digests of runs of points that are cut by their content | Not built. They cost every fresh point, and a new leader or another order defeats them |
| Smaller pages, and look-ups only on the leader | Not built. By our count that is still 3.3 times, and it needs a verdict in the log |
| A Bloom filter of each run's points | Not built. It proves no repeat either |
| **Recall** what is asked for often | **Kept** |

A page of a run that has had three look-ups is decoded for good, since that costs about three more. A page of a roster that has been searched four times is numbered whole.
A look-up in an early block keeps all its meter's rows. So a lone repeat costs what it did, and a flood costs at most twice what the best choice with hindsight would.
The memory comes from the store's caches, and goes after a flush period without use, or when the meters need it. With no memory, everything is looked up as before.

A late point goes another way. The leader searched all annexes for a meter's first two batches, though it had compared every row of the recent ones itself. It now remembers how far it has seen each meter.

## Measured

Three one-core stores take 2 million scattered meters as fast as they can, in requests of 2,000 points. Each figure is their processor time in ns a point, from one run.
A resend has only two points of each meter, so it shows mostly the cost of recalling. Merging the annexes is mostly left out.

| A point that is | With the bound | With recall, and the leader's own annexes skipped | And settled as words |
|---|--:|--:|--:|
| Fresh | 308 | 247 | 250 |
| Resent in other batches after a flush | 1,047 | | 990 |
| New, between flushed points | 5,714 | 1,863 | 888 |
| An hour late | 6,084 | 1,284 | 1,362 |

"Settled as words" compares and stores the row that Apply has already packed, and joins a meter's pieces when a page is recalled.

These are three alternating runs, beside three other clusters. The second of the release timed out before its late points.

| A point that is | `4c6f07b7` | Now | In fresh points |
|---|--:|--:|--:|
| Fresh | 512, 281, 265 | 307, 301, 239 | |
| Resent in other batches after a flush | 1,496, 1,755, 1,328 | 817, 1,142, 769 | 2.7, 3.8, 3.2 |
| New, between flushed points | 11,545, 10,278, 8,386 | 956, 1,056, 770 | 3.1, 3.5, 3.2 |
| An hour late | 8,299 and 5,835 | 2,060, 2,941, 997 | 6.7, 9.8, 4.2 |

The host took processor time in the first two runs of the new code, and not in the third.

`go test ./internal/storage/hot/window -run xx -bench Suspects -benchtime 1x -meters 700000` times Apply alone, with six points of each meter. A resent point takes 280 to 300 ns on one replica, and a fresh one 19 to 28.
If only every tenth meter resends, it takes 930 to 960, since whole pages are recalled for a tenth of their rows.
In `BenchmarkWindow/resent`, where a sixteenth of the meters repeat 8 minutes, Apply fell from 105 to 77 ns over all points.

## What binds

The goal of three times is **missed**.

- **Cache misses.** Files are in order of id and points come in order of number, so each look-up misses twice, at about 130 ns each on this machine. Loading ahead in stages hides only part of that.
  Recalling into the order of numbers would miss once for each meter and run. That is the next design to try, with only the meters that have been suspects.
- **A late point is a chunk of one row.** Writing it took 380 ns, sorting the batch 190, and finding its meter among the vacancies 150. Nothing else had over 80.

## Late points, again

The dear runs above had a cause. When the host took time, routers timed out and sent late parcels again, and the leader compared each repeat with the annex that it had just made. That cost more, and so caused more repeats.
The leader now recognizes a late parcel by its digest, as it does a live one. With a timeout of 600 ms to provoke this, in three alternating runs:

| | A late point, ns | Times that each was sent |
|---|--:|--:|
| Before | 6,221, 5,773, 5,179 | 3.1 to 3.7 |
| After (`acb0f678`) | 1,652, 1,630, 1,570 | 1.2 to 1.4 |

Postings in the form of sheets would have been a new format. Instead a meter's lone row is now written with no columns between, scattered ids are dealt out by their first bytes before they are sorted, and a merge compares leading keys (`fee00bda`).
These are `BenchmarkLate`'s fleets, in ns a point:

| Ids | Posting, before | After | Merging, before | After |
|---|--:|--:|--:|--:|
| Regional | 1,009, 1,061, 1,077 | 584, 620, 633 | 599, 611, 625 | 497, 542, 548 |
| Scattered | 911, 999, 1,031 | 653, 677, 686 | 759, 778, 796 | 625, 627, 675 |

## Wrong guesses

- That staged loads would hide the misses by themselves. The first version touched the piece that it had guessed, and not the one that it then read, which left a miss of 140 ns on each point.
- That repeats were the dear case. Those of one batch share pages, and stop at the first run that has them. A new point has to be sought in every run.
