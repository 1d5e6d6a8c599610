# The fleet's questions, at several sizes

`tools/depth` forged each cluster, and checked every row of every answer below. Stores and routers had one core each, and a request to the bucket took 20 ms. The machine had 32 cores of its own, but its host was busy:
in several runs the CPUs waited a third as long as they ran. **Each figure is a single run.**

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
