# What a point costs in the hot tier

Every point passes through three replicas, so a nanosecond here counts three times. The budget was 200 ns a point and
replica for everything: applying, flushing, sealing and merging. This entry lists what moved that figure, and what
did not. [The open window](open-window.md) has the design and the figures from a quiet machine. [A later entry](memtable.md) replaces the
pages by partition, and only the leader [flushes](run-shipping.md) now.

Unless a line says otherwise, figures here are thread time from `BenchmarkLife` in `internal/storage/hot`, on a 32-core virtual
machine that other work kept at a load of 10 to 100. Only runs that were made side by side can be compared closely. I
believed that the load doubled the figures, until a quiet machine of the same kind gave much the same ones.

## The first profile

The first version (4fb7f70), with 3 M meters in random order: 151 ns to apply, 132 to flush and 102 to seal. I had
guessed 50, 25 and 60. Three causes stood out, and none was the arithmetic that I had been counting.

**Fresh memory is dear.** A plain store into the memtable showed 16 ns a point. Touching 200 MB of new huge pages took
0.05 ns a byte when they had just been freed, and 2.7 to 3.2 ns a byte four seconds later: the virtual machine hands
free memory back to its host. At 14 B an entry that is up to 45 ns a point. Memtables now take 2 MiB chunks from a pool
that keeps one memtable's worth spare. Since the engines of a store flush in turn, one spare serves them all.

**A flush is a transposition.** Points arrive by time and leave by meter, so each entry was a cache miss, even when 64
chains were followed side by side: 33 ns a point. But a partition is a range of ids, and every point arrives with its
partition. Giving each partition its own 4 KiB pages does the first pass of a radix sort for nothing, and took that stage to
about 15 ns with 3 M meters. It had two prices:

- Addresses no longer rise with time, so a snapshot cannot be "the memtable up to this size". A scan may now show points
  that were applied after its snapshot. They are committed, so no promise is touched.
- I first put the partition at the start of each page. In a real store that one load took 60 ns a point, a third of
  the flush. Addresses 4 KiB apart share a few cache sets, which is the likely cause. It is now in an array of its own.

**Normalising a decimal mispredicts.** One mantissa in ten ends in a zero. Decoding spent about 22 ns a point there, and a
version written to avoid the branch was no better. A table of the values of small mantissas brought it to about 4.

## Finding the meter

Look-ups go in stages of 256, with loads made only to fill the cache, so that the misses of a stage overlap. In random
order they still cost about 65 ns for the slot and the record together.

Records lie in the order in which meters first reported, and collectors tend to keep their order. So `Resolve` first
tries the record after the last one, and pays for a search only out of earlier hits. Under `wattshed bench --scattered`
with 6 M meters, guessing took 20 ns a point and the staged look-ups of the rest 5. Shuffled batches get no gain, and
neither does a replica after a restart, whose table is rebuilt in order of id.

The index grows by splitting one 8 KiB segment at a time, and new meters are sorted 32,768 at a time, so 40 M new meters
cause no long pause. Merging the 400 sorted lists of 13 M meters at their first flush took 9.2 s, because the lists evicted
each other's ids; it takes 4.3 s over copies of the ids.

## Smaller runs, at a price

| Run pages, 1 M meters, side by side | Written, B a point | Peak disk, B a meter | Flush, ns | Seal, ns | Last 30 min, µs |
|---|---|---|---|---|---|
| Each value at a fixed width (9df106b) | 6.2 | 695 | 96 | 86 | 113 |
| First value and steps, with patches (3baf6c9) | 3.4 | 357 | 108 | 97 | 132 |

The second stays. It costs 24 ns, but the whole fleet's window on three replicas is 43 GB and not 83, which is also what
the page cache and the disk must carry.

## How long a span to seal

A 5-minute block holds 20 points of a meter, too few to code well, so the merge into an hour codes them again. Later
merges only copy. Sealing straight from runs into hours skips one coding:

| 30,000 meters for 8 h 50 min, side by side | All block work, ns | Written, B a point | Last 30 min, µs |
|---|---|---|---|
| Seal 5 minutes, merge to 1 h and 8 h | 161 | 7.0 | 130 |
| Seal 1 h, merge to 8 h | 85 | 4.8 | 172 |

The second is `spans` in `limits.go` starting at four late windows. It is cheaper by about a fifth of the whole, and I
still kept the first. Runs would live for 75 minutes and not 20: nearly four times the open files and indexes, and four
times the data that differs between replicas, which cannot be mended by name or skipped in a copy. No test shorter than
an hour and a quarter would be sure to see a window close. Of all that is left, this is the largest saving. Sealing 15 minutes
into chunks that merges copy should get most of it for less; that is not built.

## What did not help

Three builds took turns on one core, with 150,000 meters in a steady order for 31 minutes:

| | Apply | Flush | Seal |
|---|---|---|---|
| As it is | 89 | 88 | 88 |
| Fewer bounds and shift checks, packing without a branch, half the samples for a column's width | 91 | 85 | 88 |
| The same, built with profile-guided optimisation | 86 | 86 | 85 |

Neither was kept. The profile is flat: apart from the three stages that wait for memory, no function has more than 5%.

## What remains

The budget is missed by a factor of two or more. A point is coded three times before it rests (run, sealed block, merged
block), and the first two handle a meter for only 3 and 20 points. Larger units would be cheaper, and are paid for in memory
and in disk.

Applying a batch that is replayed after its points have reached the disk takes about 8 µs a point: a walk through the
memtable, a roster page and a run page. Replays of 0.5% of the batches add about 35 ns a point if all are that old.
