# Where does a fresh point lie?

[A later entry](frames.md) replaces this design.

## The problem

Points come in order of time and leave in order of id. On this virtual machine independent loads from random places take 17 to 21 ns each, even within 16 MB, so
the layout of a memtable decides its cost. And a real store is colder than a benchmark: an entry of the log has about 800 points for 333 partitions, and five processes share the
caches between two entries. Anything kept for each partition is then a miss for nearly every point. [The engine's own benchmark](hot-path.md) had hidden that.

## Three layouts

Shares of `perf` samples in a real cluster with 3 M scattered meters at 2 M points/s, as multiples of the router's `Start`, since the machine's load varied. Followers
[copy runs](run-shipping.md) in all three.

| Layout | Apply, for each replica | Flush, once |
|---|--:|--:|
| A chain of entries, in pages by partition (`28abf0c`) | 1.08 | 0.74 |
| A chain of entries, in order of arrival (`30d48f1`) | 0.58 | 0.89 |
| A cell of 64 B for each meter, in order of number (`ec71de5`) | 0.82 | 0.63 |

The last row's profile was of CPUs and not of processes, and its router's code was newer, so it cannot be held closely against the others. `BenchmarkLife/in-order` compared the last two
directly, on cores of unequal speed. Scaled by the cost of sealing, which did not change, cells took 69 ns to apply against 75, and 68 to flush against 132.

In order of arrival, a flush misses the cache for every point. A cell holds about four points in one line, and moves to the end of the arena when it is full. Collectors keep their order, so
applying walks through cells in sequence, and a flush misses once for a meter. Cells stay. They take all their memory in the first interval, where a chain grew over three: at 40 M meters the servers
went from 11 to 14 GiB.

About half of the second row's gain was not the memtable. For audits, a replica keeps the span of ids and times seen under each partition, and comparing every point with that took 8% of all samples. A meter's record now
holds its last partition, for up to 8 B more, and only a point that changes the partition or the 18-minute era is compared.

In all, at `ec71de5` a point cost about 240 ns to apply (on the [two replicas that do](resting-replica.md)), 100 to flush and 120 to seal. That is 460 ns, from about 1,000. The resting replica accounts for about 120 ns of the gain.

## Smaller things

| Change | Effect |
|---|---|
| New meters are sorted by radix, and their slot is probed once (`02956f1`) | 182 ns to add a meter, from 482; 113 to merge the lists, from 194 (`BenchmarkNewMeters`) |
| The pool keeps chunks for a whole round of flushes (`493f948`) | Faults in fresh pages had been 15 ns a point. They left the profile |
| Digests of segments lie in buckets of one line (`c91dccc`) | The two maps had been 15 ns a point |
| Loading 4 KiB of records ahead of the guesses | None: 1.7% of samples without, 1.8% with. Not kept |

With 20 M meters all new on 4 CPUs, clients had waited 8.2 s at `30d48f1`, and 23% of the samples were the kernel clearing fresh pages. With the faster sort and a resting replica, the longest waits
were 106 and 128 ms in two runs. A third, on a busier host, reached 649 ms. Fresh pages are still the largest part, and only fewer bytes a meter would shrink it.

Meters that report faster than the table's slots [are looked up](traffic-shapes.md) when out of order, which now reads a line for four points. With 3.6 M meters every 0.9 s on 2 CPUs, a storm of retries keeps 81% of the
peak, where it kept 60%, and raises the stores' time by 15%, not 47%.

## Decoding once on the leader

A leader decodes a batch to check its placement, and again to apply it. At the peak the second decoding is 4.9 of 217 CPU-seconds, or 2%, where alike runs differ by 5%. Keeping the first result would hold several times
the entry's bytes until the commit, to be read cold on another core, and give the leader a path that its followers lack. It is not built.

## What remains

Coding. Flush and seal are now flat profiles of arithmetic, and by our estimate fusing their loops would save about 50 ns together. Sealing 15 minutes at a time would halve the cost of a block's chunks, but keep
runs for 30 minutes and not 20, and the disk has no room for that.

We had also blamed the stores' chores for what an idle cluster uses. In a profile of one that was idle but for a small seal, they did not show. Its 0.08 cores were mostly heartbeats and their wake-ups.
