# What does a fleet that is all new cost?

## The problem

The first 15 s of the whole fleet had its worst waits, at the gate of 250 ms or over it. A profile of the 8 CPUs, cut into half seconds, showed them mostly over 90% busy:

| Cores | For |
|--:|---|
| 3.0 | The kernel clearing huge pages: records 1.3, cells 1.2, the index 0.25 |
| 1.2 | Probing, adding and sorting new meters |
| 0 to 0.8 | The first flushes |
| 2.9 | Everything else |

We had expected copies of growing tables, garbage or small pages. There were none to speak of: faults in small pages were under 1% of the samples. A meter simply took about 150 B
on each of two replicas at its first point, and this virtual machine charges about 4 ns for each byte that it has given back to its host.

So the bytes had to be fewer, or later. Most are needed in the end, but few are needed for one point.

## What was done

| Change | Bytes at a meter's first point |
|---|--:|
| Before: a record of 64, a cell of 64, and about 21 for the index and the lists | 149 |
| A meter that is newer than its memtable gets a cell of 5 B, and each entry spills (`75567ba`) | 109 |
| The 24 B of history leave the record, for pages that are taken at a second point (`03bfa69`) | 85 |

Faults fell from 3.0 cores to about 1.7, and the worst window did not improve: 307 ms after the first change and 389 after both, in single runs. The average hid a wave. In the eighth and
ninth seconds all twelve indexes doubled, which took 1.5 cores more. The hash is now skewed, so that the fullest segment fills twice as fast as the emptiest and they split at a steady
rate (`d3cd0c4`). The next run had 138 ms. [We had tried that before](headline.md#the-first-15-seconds) and seen no gain, on cores that were full with or without it.

## The result

`wattshed bench --meters 40000000 --duration 60s --heat-at 20s --heat-for 20s --partitions 2000 --queries 500 --audit-share 0.002`, with 8 CPUs for the servers. Three pairs in turn,
built with no processor profile, while other work held the load average at 17 to 32.

| | Before | After |
|---|--:|--:|
| p99 of the first 10 s, ms | 521, 316, 454 | 85, 67, 67 |
| Worst p99 of a later 10 s, ms | 96, 73, 203 | 54, 58, 65 |
| Points sent again after `overloaded` | 1,324,798; 5,006; 561,889 | None |
| Points a CPU-second | 605, 623, 588 k | 578, 606, 573 k |
| Resident memory, GiB | 13.7, 13.6, 13.6 | 13.6, 13.3, 13.7 |

In the longer runs below, the first window's p99 was 53 to 110 ms after, and 185 to 1,070 before.

## What it costs

- Those short runs take 3 to 4% more CPU time. A first flush follows a chain for each meter, and the old runs were partly overloaded, which makes batches larger. We did not separate the two.
  One pair of 100 s gave 690 and 683 k.
- A history is one more miss of the cache for meters in random order. `BenchmarkLife/scattered` with 3 M meters applied a point in 228 to 262 ns, against 196 to 273 beside it. The first version
  loaded histories in the loop that read the records, and took 273 to 306 (mended in `f577c3c`). In order of report it took 139 and 150 ns, against 145 and 146.
- The memory is taken later, not saved. The second and third windows have about one core of faults.

## Moves

A meter that moves is new to its group, but a move of a tenth of the fleet now takes only 0.3 to 0.5 cores of faults. With `--reshape-every 5s` at 4 M points/s, the worst window from the 30th second on had:

| | p99, ms | Points sent again |
|---|--:|--:|
| Before | 42, 61, 101 | Not told apart from the first window's |
| After | **383**, **175**, 76; and 123 in a run with `perf` | 7,890; 704; 18; 129 |
| With no changes: before, after | 92, 68 | None after |

So there is no gain here, and the goal of 1.2 times is not shown. The two bad runs were not profiled. In the worse, the median rose from 16 to between 39 and 62 ms for 40 s with over a core idle, while other work shared the
disk. That suggests the disk, and does not prove it. The profiled run shows where a move's lasting cost is: moved meters lie apart from their collector's others, so guesses fail and probing grows from 0.02 to 0.17 cores.

## A reserve

On 4 cores the first interval still failed. In a profile of it, 870 of 2,970 ns a point were page faults, at 5 ns a byte on a busy host, and the cluster took 1.25 M of the 2.67 M points/s that it was offered.
No layout removes those bytes, so they are now touched before they are needed.

| Option | Verdict |
|---|---|
| A share of the machine's memory at every start | It would cost a laptop gigabytes for a demonstration, and three stores on one machine cannot tell their shares |
| A sixteenth of what the tables hold, refilled in the scheduler's spare time | Always on. It is meant for moves and splits, which were not measured again, and costs 6% more memory |
| `--reserve-memory`, which a new store takes on all cores before it joins | Off by default, since only the operator knows the fleet's size. `wattshed bench` gives it to the cluster that it starts |

With the flag, the same run took all its points, and faults were 74 ns of 1,460. The work is moved, not saved: three stores on 4 cores take about 10 s to start. A store that returns with its data does not wait for the reserve, and pays as before.

## Not built

- Letting the standby fall behind while meters are new. It would halve the cost, and make a failover at that moment take as long.
- A sort on just the bits in which ids differ. We estimate 0.15 cores.

## A trap in measuring

Freed memory goes back to the host only after some seconds. A run that started right after another had a first window of 93 ms with the old code. The paired runs each waited until the kernel had stopped reporting free pages, or for 24 s.
