# How does the open window hold its points, and how does a replica open warm?

[A later entry](words.md) replaces most of this design.

## The problem

At `af08deb`, applying, flushing and sealing took about 550 ns a point over the replicas. A replica that opened knew no meter, so each late point searched the runs, and five mechanisms
softened that: warming, sieves, preloading, inheritance and forgotten meters. A query or a seal gathered all of a meter's rows, the query under Apply's lock. Each table reserved up to 31 GiB of address space.

## The choices

| Question | Options | Chosen |
|---|---|---|
| In memory | Cells of varints, or frames of fixed width by meter number | Frames, three to a cell so that a flush misses the cache once for a meter. A layout that is learnt from a sample packs a usual point into one word. Others take a plain layout, and a busy meter a sorted series |
| On disk | Frames in order of arrival, or runs in order of id | Runs, in the release's format. **Frames on disk were reasoned about, not built** |
| Is a point new? | 192 bits for every meter, or only for one that has left a gap | Only for those. A steady meter has 16 B: its newest time, its step and its span |
| Opening | Rebuild the table from the runs, or save it | Save it: ids in order of arrival with each roster, and the times with each checkpoint. The first Apply loads it, so a resting replica never does |
| Meters that moved | Forget them and suspect their times, or keep them until the floor passes | Keep them. Thinning then forgets nothing that matters |

Frames on disk would make a flush nearly a copy. But with scattered ids every scan in order of id, which is every export, audit, prefix and seal, would look each meter up in each file. That costs 4 µs, below, against
about 0.15 µs in a scan. A seal would need a second pass to reorder a whole span in memory. Keeping the runs also left nothing to migrate: the release's state only lacks a saved table,
and such a replica looks up old points until the floor passes them.

## Measured

```
go test ./internal/storage/hot/window -run xx -bench Window -benchtime 1x -meters 300000
```

One window with the fleet of `wattshed bench`, for 18 minutes, the last 8 in a heatwave. Each cell is the earlier window (`fa81087`, with this benchmark put on it), then `3835335`. Thread time, medians of three
alternating runs, five at a time on a machine with a load of 50 to 130 for its 32 cores. Alike runs differ by up to a half, so trust only the columns as a whole.

| Traffic | Apply, ns a point | Apply after opening | Flush | Seal | Sum of a field | Latest, ns a meter | One meter, µs | Memory, B a meter | Written, B a point |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| regional | 111, 94 | 591, 101 | 112, 70 | 87, 94 | 45, 15 | 1,355, 691 | 114, 116 | 176, 114 | 3.0, 3.2 |
| scattered | 118, 90 | 603, 111 | 118, 66 | 103, 88 | 50, 12 | 1,559, 710 | 129, 103 | 176, 114 | 3.4, 3.8 |
| collectors | 95, 103 | 760, 112 | 91, 65 | 102, 89 | 54, 14 | 1,314, 628 | 131, 99 | 176, 114 | 3.0, 3.3 |
| shuffled | 201, 221 | 607, 285 | 108, 73 | 90, 86 | 42, 14 | 1,461, 644 | 99, 97 | 176, 114 | 3.4, 4.3 |
| jitter of 400 ms | 103, 81 | 550, 107 | 104, 60 | 86, 67 | 42, 10 | 1,197, 415 | 104, 84 | 176, 114 | 3.9, 4.6 |
| long decimals | 137, 131 | 561, 123 | 141, 154 | 239, 252 | 68, 20 | 1,891, 704 | 178, 166 | 280, 222 | 24, 25 |
| ids of 96 B | 126, 107 | 636, 121 | 110, 76 | 100, 88 | 58, 14 | 1,590, 725 | 133, 110 | 257, 191 | 3.9, 5.0 |
| 16 fields | 188, 189 | 931, 208 | 332, 203 | 292, 290 | 185, 19 | 2,950, 1,519 | 224, 189 | 336, 222 | 13, 13 |
| with a 1 kHz meter | 111, 89 | 546, 125 | 109, 65 | 104, 88 | 59, 13 | 1,502, 663 | 130, 100 | 178, 119 | 2.9, 3.2 |
| irregular, to the ns | 124, 133 | 1,127, 174 | 113, 112 | 106, 61 | 58, 10 | 1,551, 547 | 136, 92 | 192, 190 | 6.5, 9.4 |
| any meter may be late | 118, 97 | 388, 110 | 106, 76 | 63, 89 | 39, 14 | 948, 563 | 97, 116 | 178, 142 | 3.0, 4.5 |
| a tenth resend 10 minutes | 347, 216 | 429, 86 | 90, 57 | 99, 89 | 41, 14 | 1,452, 652 | 125, 113 | 176, 114 | 2.8, 3.0 |

The regional Apply was 110 to 123 ns, and is 89 to 101. Loading the table takes about 170 ns a meter. Both columns of the seal have the same writer of blocks.
The worst row for writing was the saved times of irregular meters, at 12 B a point. Listing the edges of their gaps, in place of the bits, brought it to 9.4, and the row below it from 6.2 to 4.5.

On real processes, `wattshed bench --meters 12000000 --duration 170s --heat-at 110s --heat-for 60s --batch 5000 --queries 100 --kill-at 135s --kill-for 10s --audit-share 0.01` on 3 CPUs held 290 B a meter before
the heatwave and 335 at most. The killed store was ready after 7.6 s. A smaller run under `ulimit -v` of 8 GiB passed too, and both audits were clean.

## What it costs, and what remains

- **The steady gain is about a fifth**: two applies, a flush and a seal take about 350 ns, from 420. The floor is about 75. What is left is spread flat over a dozen passes of 3 to 10 ns, and misses of the cache.
- **A repeat of a flushed point costs a page**, about 3 µs in the last row, since its values must be compared. A fifth of the regional Apply is such look-ups. Only a busy meter's repeats share their pages.
- **A meter in no steady order misses the cache once more than before**, for the place of its id. That row is 10% slower.
- **A query reads a page of each run**, at about 4 µs, half of it in the kernel. Finding the meter by counting bits in place of unpacking the page gained little. Only fewer runs would help, which means sealing early.
- **A meter that has moved takes 60 B on its old group's replicas for a late window.** With 3 M scattered meters and a change every 5 s, the servers went from 1.1 GiB to 2.0 in 4 minutes.
- The saved table adds 0.2 to 0.4 B a point to what is written and copied, and up to 3 B for irregular meters.

## Wrong guesses

- That fixed widths alone would make Apply three times as fast. The first version was no faster than varints. Giving each loop over a column a small function of its own brought most of the gain.
- That a gap is a step over one and a half times the usual and a tick. With that tick, a quarter of a heated meter's late points were still looked up.

## The first interval

While every meter is new, the servers take about 3.3 cores for what later takes 1.8. That is with
`wattshed bench --meters 22000000 --batch 5000 --partitions 2000 --queries 300 --heat-for 0s` on 4 CPUs, where `af08deb` took 3.2 in one run. The largest part is still
[fresh memory](fresh-memory.md): about 90 B a meter on each of two replicas, at 2.5 to 3.5 ns a byte on this virtual machine. Garbage collection and the limit on new meters cost next to nothing.

Two changes were kept. A list of new meters is sorted when a scan, a flush or the next sweep needs it, and no longer under Apply's lock, so a follower mostly sorts later.
A search of the index starts at a cache line, all its lines are loaded ahead, and a split deals entries out by counting.

These are cores over the first 14 s, from `perf`, in six pairs of 16 s with no processor profile, the last three with the new code first, on a machine that others were using.

| | Before | After |
|---|--:|--:|
| Sorting (the first change) | 0.25, 0.20, 0.22, 0.18, 0.21, 0.23 | 0.11, 0.10, 0.20, 0.12, 0.12, 0.12 |
| Finding, adding and splitting (the second) | 0.61, 0.55, 0.57, 0.46, 0.57, 0.59 | 0.42, 0.43, 0.45, 0.39, 0.44, 0.46 |
| Page faults, which vary with what the host has taken back | 1.31, 0.91, 0.70, 0.53, 0.64, 0.61 | 0.56, 0.59, 0.70, 0.57, 0.69, 0.73 |
| All but page faults | 2.19, 2.01, 2.28, 2.27, 2.06, 2.39 | 2.22, 1.92, 2.31, 1.88, 2.03, 2.13 |
| Worst p99 of a window, ms | 4,234; 1,490; 247; 160; 267; 466 | 249; 244; 1,160; 174; 172; 190 |

So about 0.2 cores have left these two parts, and 0.1 the total. **That does not secure the gate.** The old code's two worst runs also had the dearest faults, which neither change touches.
Full cores also make batches larger and cheaper, which flatters the total of a run that is behind. With the second change alone, `BenchmarkNewMeters` took 147, 113 and 165 ns a meter, from 266, 186 and 217.
The first change saves no work in the end, and a replica that takes the lead in mid-burst sorts what is left in its first range scan, at about 75 ns a meter.

What did not work:

- **Followers applying in the scheduler's class for catching up**, always or only while meters are new. One run of each had a worst p99 of 1,005 ms against 513, and of 1,143 against 1,269 with 28 M meters.
  The followers hardly fell behind. The class's own share is 0.6 of the 4 cores over three stores, and a slice is charged 5 ms at most, which is about one fault of a huge page.
- **Opening a group's pages of cells before storing its points**, so that they take the usual path. `BenchmarkWindow` showed no difference.

## Limits on new meters and bad entries

Tables differ between replicas, so Apply cannot refuse a meter. The leader does, before the log, once the store's tables take 45% of its memory. A refusal that asks for a retry would make stock collectors
resend their good lines too, so it is final. Meters that move are new to their group, and a young partition therefore has 10% more. A meter that reports less often than the late window counts as new each time.
With 384 MiB a process, the release's stores all passed that limit, on invented ids and on 6 M points of one meter. They now stay under 310 and 110 MiB.

An entry of an unknown kind is a later program's, and ends the node. A malformed one may be too, so a replica refuses it only after a fresh view has shown that the cluster's format is one that it knows.
