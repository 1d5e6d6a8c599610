# What a read costs

## The problem

At 500 queries a second, reads took over one of the four cores that the fleet should fit on. A fleet's sum over recent points was slower than ClickHouse's.
All figures here are from a machine that others kept busy, where alike runs differ by up to twice. Compare within a round.

## One query

`perf` on the servers' CPUs under the benchmark's mix gave 1.56 ms to the store's page, 0.42 to the router and about 0.4 to the leader's confirmation and to waking threads. Three quarters
of the page was finding meters in runs, at 5 to 8 µs for each meter and file. Nothing stays in the processor's caches between two queries, so the cost follows the files and the messages, not the instructions.

| Change | Why | Gain by itself |
|---|---|---|
| Early sealing | A meter lies in about 7 runs and 6 blocks, not 25 runs | With the next row, the page's scan fell from 3.3 to 2.3 times the router's share |
| Pages of 4 KiB for points and for the index above them. Records are passed without comparing ids | A look-up in a block cost 11 µs, more than in a run | See above. Merged blocks grow from 1.70 to 1.71 B a point |
| A read asks only the quickest follower, and all of them at each tick | One follower makes a majority of three | Two messages of eight |
| A few goroutines stay for the next task | Each page grew a new stack several times | Growing stacks fell from 2.2% of the samples to 0.6% |

`wattshed bench --meters 100000 --interval 750ms --late-window 45s --max-delay 30s --batch 5000 --heat-for 0s --partitions 200 --queries 500 --duration 71s`, with the servers on two CPUs, in turn.
A query's cost is the cores in use from second 50 on, less those of one run without queries. Every answer was checked. `026b48f` still had loops in assembly.

| | Cores | Without queries | One query, ms | One meter's p99, ms |
|---|--:|--:|--:|--:|
| `3fa911c` | 1.60, 1.33, 1.62 | 0.45 | 2.3, 1.8, 2.3 | 471, 23, 186 |
| `026b48f` | 1.38, 1.24, 1.37 | 0.48 | 1.8, 1.5, 1.8 | 2,326, 18, 26 |

**The goal of 0.5 ms is missed.** The router alone takes about 0.4, and a page still reads some 14 files. No function has over 6% of a page's time. The first run of `026b48f` had a compiler on its cores.

| Not built | Why |
|---|---|
| A lease in place of the confirmation | A follower takes over within 0.2 s of a closed connection, which no lease could allow. And reads would depend on clocks |
| Mapping the files | It saves a system call of 3 to 5 µs for each file, but a first touch costs as much. A fault would stall a core that Go takes for running, and the pages would count as resident |
| Pages of 2 KiB | The index of the fleet's last half hour would fill most of a store's cache |

Reads used to wait up to a beat for an entry to carry their confirmation, which alone put their p99 over 50 ms on a crowded store. They now wait 15 ms at most, and only there.

## Sums that scan

A recent chunk has 2 to 20 rows, over three or four steps. Finding each step's end and adding to its totals cost more than the values did.

| `go test ./internal/storage/block -run '^$' -bench 'Points/(exact\|jitter)/20$/one/sum'`, ns a point | Exact | Jitter |
|---|--:|--:|
| No list of times for evenly spaced rows, and running sums (`d6b7549`) | 8.0, 9.4, 7.6 | 11.1, 13.0, 10.3 |
| The rows of many meters end to end, sieved in assembly once for each step (`4b5bfd2`) | 6.9, 7.4, 7.2 | 9.4, 8.4, 7.5 |

The running sums lost, and are gone. So is the assembly, since the system is written in Go (`30c25e7`). Rows that lie in several steps are now added by stretches, and that has not been timed against `d6b7549`.
Reading a packed chunk without a Codec's state then took chunks of 4 rows from 61, 38 and 43 ns a point to 29, 25 and 31.

`go run ./tools/peers -server-cpus` with three CPUs, which the loader shared, built without the profile. Rounds alternate, each figure is a median of five in ms, and every answer was checked.

| | Load by 20 reports | By 7 reports | Latest of all |
|---|--:|--:|--:|
| **Go only**, `30c25e7`, `-meters 200000 -interval 300ms`: sealed | 4, 19, 12 | 112, 110, 74 | 234, 281, 139 |
| ClickHouse | 62, 137, 57 | 52, 132, 53 | 321, 685, 415 |
| The same with `-sealed=false` and the default interval, in fewer rounds | 117, 94 | 114, 114 | 442, 384 |
| ClickHouse | 190, 70 | 134, 62 | 933, 464 |
| **With assembly**, `33c2954`, `-meters 500000 -interval 600ms`: sealed | 2, 2, 23 | 72, 81, 98 | 339, 330, 416 |
| ClickHouse | 149, 121, 134 | 92, 99, 145 | 537, 631, 1,287 |
| The same with `-sealed=false` and the default interval | 57, 73, 66 | 109, 105, 108 | 429, 516, 456 |
| ClickHouse | 135, 130, 140 | 142, 108, 105 | 1,289, 685, 891 |

**Sums that scan miss the goal of half ClickHouse's time.** In Go they take 25 ns of processor a point against its 15, and with assembly they took 11. The tool sends its history at once, so most points count as late, and
a meter's 40 lie in five chunks. The cost goes by the chunk.

## Cold data

`tools/depth` built both histories with `af08deb`, and the new program upgraded a copy. Each request to the bucket takes 20 ms.

| Query | Bucket reads: after a restart; steady | Stores' processor, ms: `af08deb`; now | Time when warm, ms |
|---|--:|--:|--:|
| 500 scattered meters, one day (`--meters 10000 --days 75 --changes 320 --homes 1 --hot-interval 1h`) | 270 to 391; about 300 | 95, 104; 84, 96 | 554, 560; 239, 319 |
| One meter's three years (`--meters 10 --changes 4600 --homes 6 --hot-interval 5m`, which came to three groups) | 111; 56 to 63 | | 42; 40 |

**The list misses its goal of a fifth of the cost.** At this size the index is cached, and the cost is one HTTP request for every one or two meters. It is quicker only because 64 are made at once.
A first run gave the release 866 ms, which was its work after a restart. The tool now waits for that to end.

Three years take one read for each segment, and one more to open it, in the release too. Segments of 128 days would halve that, but would keep about 6% more data past its retention, so they were not built.

## The interfaces

On 500,000 meters with 40 points each, over real processes:

| Ask | Time |
|---|--:|
| 1.25 million rows as JSON or CSV, over HTTP or by the command | 0.32 to 0.42 s |
| The same as Parquet; as the command's table | 0.8 to 0.95; 1.2 to 1.4 s |
| 78,000 rows as a workbook: with the library; now | 0.64 to 0.89; 0.26 to 0.28 s |
| The top 10 of all meters, or those outside a band | 0.72 to 1.0 s |
| PromQL's `sum(load)` | Refused; now 0.77 to 0.89 s |

The refusal was the worst gap. Prometheus's engine holds all the series of an aggregation, and our limit came at 190,000 meters. An ungrouped `sum`, `avg`, `min`, `max` or `count` of a plain
selector is now folded while it is read. Other expressions over a whole fleet, such as `topk`, are still refused, and `/v1/top` answers that one.

The workbook's library filled its tables at each start of the program, and had no release that does not. The workbook is now written by hand, in about as many lines. The tests read it with that library, and
openpyxl read one too. No spreadsheet program was at hand.
