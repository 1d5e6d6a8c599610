# The fleet's questions, at several sizes

`tools/depth` forged each cluster, and checked every row of every answer below. Stores and routers had one core each, and a request to the bucket took 20 ms. The machine had 32 cores of its own, but its host was busy:
in several runs the CPUs waited a third as long as they ran. **Each figure is a single run.** [The final figures](#the-final-figures) supersede those before them.

## A year of 20,000 meters on 15 stores

Seconds through HTTP, at `983b884`. The cluster of 500 groups had 33 cold days.

| | 15 groups | 500 groups |
|---|--:|--:|
| The fleet's sum by hour | 0.27 | 1.2 |
| A region's by day in Kathmandu | 1.5 | 0.20 |
| 2,000 scattered meters by day: Berlin; Kolkata | 2.8; 7.6 | 1.3 |
| A cold day: quarter-hours; `top`; `band` | 1.7; 0.29; 0.24 | 2.5; 0.51; 0.47 |
| A hot day | 1.4; 0.28; 0.22 | |

For Berlin each store worked for 0.7 s, and the router for 1.1, mostly spelling 730,000 rows. A third of that is the means. A printer of our own for those ("api: spell means without strconv") took 54 to 64 ns in place of 73 to 76,
and nothing that showed in a whole answer, so it was removed. Kolkata reads buckets, and so five times the bytes. Half-hours in place of hours would serve it, and make every other zone decode twice as much.

## Beside 64 bulk readers

The same 15 stores and four routers took 2.67 million points and 500 queries a second, at a worst p99 of 196 ms for the writes. The readers ran for 15 s, and got 160 MB/s.

| ms | p50 | p99 | Goal |
|---|--:|--:|--:|
| One meter's hot hour | 10 | 64 | 100 |
| One meter's cold day | 55 | 379 | 500 |
| 500 scattered meters' cold day | 264 | **787** | 500 |

In a second run the writes failed to start, and the p99s were 51, 344 and 950. So the writes are not the cause. I suspect the one `cold-store`, from which all readers fill their read-ahead in the first second, but did not check.

## Every meter, on three stores

Seconds, at `b41a77b`, with 15 groups. Three other clusters and ClickHouse ran on the other cores. An asterisk marks files that were not cached.

| | 400,000 meters, HTTP | 4 million, HTTP | The Go client |
|---|--:|--:|--:|
| `latest` | 0.49 | 3.8 | 4.3\* |
| `silent` | 0.19 | 1.1 | 1.5\* |
| `meters` | 0.29 | 2.0 | 2.3\* |

Those had six blocks, where a week has 50. Of `latest`, the stores used 5 processor seconds and the router 2.4.

| A day of | 6,000 meters | 60,000 |
|---|--:|--:|
| `top`, cold | 0.10 | 0.86\* by HTTP, 0.94 by the command, 0.66 in Go, 0.51 in PromQL |
| `top`, hot | 0.26 | 2.3 by the command, 1.7 in Go, 2.2 in PromQL |
| Hot quarter-hours as one answer | 0.62 | 10.2 by the command, 9.7 in Go |
| By `wattshed export`: cold; hot | 1.1; 1.3 | 7.1; 12.1 and 11.2\* |

**That export extrapolates to 25 minutes hot and 16 cold,** where [an earlier run](fair-reads.md) gave 11.6 and 9.6. Summing took 2.4 µs a row here against 1.5 then, and writing Parquet 2.3 against 0.9. The busy host explains some of that.
A program without these changes also took 4.5 µs a row in all, on another busy machine. I did not run that of the earlier figure beside it.

## What the runs changed

- In a restored cluster a third of the stores led all the groups, and on a busy machine that lasted for minutes. Forged clusters are restored, so earlier figures for 15 stores may have been served by fewer.
- [Scans of uncached blocks](batched-reads.md#long-scans) waited for the disk.
- One task decoded and copied every run of a long answer before other cores spelt it. It now passes on undecoded the runs that need no merging. For `latest` it had 1,060 of the router's 3,200 samples afterwards, half of them in sending.
  On four shared cores a million rows took 0.53 s against 1.01, in single runs that are too noisy to trust.

Against ClickHouse in the same three runs, with 400,000 meters, a sum that scans took 0.78, 0.82 and 0.44 of its time, and the latest readings 0.55, 0.49 and 0.22. The goal for both is a half.
A small query took 2.1, 1.7 and 1.4 ms uncached, against 1.9, 1.7 and 2.2 in `d5497f8`, and most of those runs missed a gate.

## The final figures

`tools/depth/full.sh` at `ba9ba02c`, on a 32-core machine of its own, with all files in memory. Every cluster had 15 one-core stores. Cells are seconds, one for each run, and every row was checked.
Three steps reached my limit of 100 s before their last questions, which leaves gaps for 500 groups and for the Go client. The likely cause is that the tool checks rows on one core, since such steps took 30 s with a tenth of the meters. I did not confirm that.

| Question | Meters | HTTP | PromQL | Command | Go | A tenth of the meters | 500 groups |
|---|--:|--:|--:|--:|--:|--:|--:|
| The fleet's year by hour | 20,000 | 0.25 | 0.10 | 0.13 | 0.13 | 0.26 | 1.5\* |
| A region's year by day in Kathmandu | 20,000 | 0.48 | | 0.35 | 0.36 | 0.19 | 0.14\* |
| 2,000 scattered meters' year by day | 20,000 | 2.3 | 2.2 | 2.9 | 2.4 | 1.3 | 1.4\* |
| `top`: a cold day; a hot one | 200,000 | 0.53; 1.5 | 2.0; 3.2 | 0.47; 1.5 | 0.46; 1.5 | 0.09; 0.18 | |
| `band` | 200,000 | 0.47; 1.2 | 3.0; 4.0 | 0.46; 1.1 | 0.45; 1.3 | 0.09; 0.14 | |
| `latest` | 4 M | 1.8 | | 1.5 | | 0.20 | |
| `silent` | 4 M | 0.32 | | 0.33 | | 0.05 | |
| `meters` | 4 M | 0.85 | | 0.91 | | 0.16 | |
| Export of a cold day's quarter-hours | 200,000 | | | | 2.3, 2.2 | 0.76 | 4.4 |
| Of a hot day's | 200,000 | | | | 4.0, 5.2 | 0.72 | 5.7 |

An asterisk marks a tenth of the meters. The lists in the last two columns were by day in Berlin. HTTP went first, so it also opened the files. The 4 million meters had half an hour of points, and not a week.

- **The hot export** used 40 and 48 processor seconds, which would be 9 and 11 minutes for 40 million meters on 15 cores that never wait. Its wall time gives 13 and 17, which multiplies the start and the uneven end of 30 partitions too.
- **More groups on the same stores are slower,** by up to twice for the export, where it was 28 times. A part costs about 10 ms of processor and 0.1 s of waiting however few rows it has, and that cluster had 500 partitions.
- **The scattered meters** read 2.6 GB to use about 0.34, since a page holds the hours of a dozen meters under one checksum. In a larger fleet each listed meter has pages of its own, so it would be slower still. Only another format would cure that.
- **PromQL** has each meter's row sent to the router, and its form of `band` reads two fields in two scans.

Beside 64 bulk readers for 30 s and 2.67 million points a second, in one run: the readers got 392 MB/s while the stores read 1,323, and the writes' worst p99 was 198 ms, with a clean audit. Nothing was going cold.

| ms | p50 | p99 |
|---|--:|--:|
| One meter's hot hour | 10 | 52 |
| The benchmark's hot queries: 20 meters; a prefix; a total of 100 | 13; 18; 14 | 83; **108; 131** |
| One meter's cold day | 35 | 84 |
| 500 scattered meters' cold day | 75 | 239 |

With a year of 2,000 meters, which is 2.06 GB, an idle store used 1.5% of its core, and the largest manifest had 88 kB. [A full group's sweep](bucket-upkeep.md#the-sweep) would come on top. A deep check took 2.8 s and 20 processor seconds, and a first backup 4.9 and 16.
So on one core both are bound by the processor, at 100 to 130 MB/s a store, and not by the link. Restoring the 20.5 GB of 20,000 meters took 21 s.

## A scan that was thrown away

A store keeps a cold scan under a key made of the next request. A flag for backdated schemes, which is set from an answer's second page on, had become part of that key. So every first page's scan was dropped with up to 16 MB read ahead.
The test allowed two scans, because a range's first scan is meant to be short. I found it by printing each opening.

| A year by day | Before | After `502821e3` |
|---|--:|--:|
| 400 of 2,000 meters, 15 groups on 3 busy stores: s | 1.8, 1.5, 1.7 | 1.2, 0.9, 1.1 |
| MB read | 565 to 613 | 316 to 330 |
| 2,000 of 20,000 on 15 stores, alternating, with all later changes: Berlin, s | 3.0, 2.9, 2.8 | 2.9, 2.5, 3.0 |
| Kolkata | 2.3, 2.5, 2.9 | 2.3, 2.4, 2.8 |
| GB read | 3.0 | 2.6 |

**At the goal's size it saves bytes and no time that shows.** Nor does spelling dates without a layout, which had been 11% of the router's samples. Four times as many bytes on their way gained about a tenth in the first case, and was not kept.

## Questions that nobody had tuned for

A year of 2,000 meters on three stores of a busy machine, with values unchecked.

| Question | Seconds | What binds |
|---|--:|---|
| `latest` with a `from` a year back | 1.45; 1.05 with the kept scan; 0.8 now | It decoded a chunk of every window. Taking the newest window first halved the stores' work. It still reads 100 kB a meter, since no file lists its ids |
| PromQL's `sum(load)` at steps of a day | **18.5** | Every cold bucket goes to the router, which uses one in 288. `sum(avg_over_time(load[1d]))` takes 1.8. Not mended |
| The sum of 400 listed meters by quarter-hour | 4.5 to 6 | It reads whole tiles, and adds a row at a time. Not mended |
| The fleet's hot day by second | 7.1 | Each group sends 86,400 steps, at 10 µs each. Not mended |
