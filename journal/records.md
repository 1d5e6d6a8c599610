# What a router sends a leader

## The problem

A router turned each value into its canonical form, picked each group's points column by column, and packed the columns. The leader unpacked and checked them. That made sense while the same bytes
went into three logs. Once the leader codes its own entry, the bytes make one hop, and only their handling counts. Parsing, placing and coding took 137 ns of a point's 1,205, against a floor of about 45.

## The options

| Option | Verdict |
|---|---|
| The window's own word, made by the router | Not built. A word of 8 bytes needs lanes that fit the data tightly. Sixty routers see different extremes, so they would have to agree on a layout, or the leader would recode anyway |
| Plain columns of 64 bits, read in place | Not built: 56 B a point, and sorting by group still touches five columns |
| Records with each value as it was spelled | Built first. Their width depended on whether the parser had met the line's shape before. The simulator's check that a seed replays exactly caught that. A resent request would also have had other bytes |
| **Records with the smallest scale, at 4 B a value or more** | Kept. Equal points have equal records |

A record is 49 B for the benchmark's lines, where a segment took 11 to 18. That is the price: a router sends half as many bytes as it receives. It has been measured only on loopback.
A router's 256 MiB for points on their way now holds about 3.7 million of them, not 14.

## Figures

`BenchmarkWrite`, in ns a point: the fastest of three alternating runs on a busy machine, built without a profile. The old figure includes one decoding, about 15 ns for three fields. A second set of runs differed by up to a quarter.

| Lines | `d5497f8` | Records |
|---|--:|--:|
| Scattered ids | 127 | 81 |
| One collector's ids | 130 | 84 |
| Ids of all regions in one request | 174 | 118 |
| Ids of 96 bytes | 228 | 107 |
| Ids with an accent | 185 | 105 |
| Nanosecond stamps | 108 | 69 |
| Trailing zeros trimmed | 125 | 89 |
| Six decimals | 187 | 127 |
| 15 decimals | 181 | 135 |
| One to five fields of 16 | 199 | 108 |
| 15 fields | 1,137 | 188 |
| 15 fields, zeros trimmed | 975 | 612 |

Lines of 15 fields were too long to have a shape. With trimmed zeros they have too many shapes, and most are still read digit by digit.

These ran on three stores and a router with three busy CPUs, at 3 M points/s in requests of 5,000. Each row adds one change, and has two runs.

| Build | Router, ns a point | Stores | Switches of thread a second, stores |
|---|--:|--:|--:|
| Records, placed in runs of one partition | 171; 179 | 387; 415 | 8,300; 8,100 |
| Placed by the few starts that share a stage's prefix; buffers sized for the request | 170; 160 | 398; 369 | 8,100; 7,900 |
| Calls written with no copy and read into used memory; large calls keep the beat | 170; 170 | 368; 356 | 6,100; 6,000 |

The first step is within the noise. The last row's first two changes have no run of their own. The third has one, in a closed loop on two CPUs: 1,315 and 1,243 thousand points a CPU-second became 1,432 and 1,309.

## What failed

- **Runs.** I expected a collector's lines to lie in one partition, and placed them in runs. A request of 5,000 spans about four, in mixed order, so that path seldom applied.
- **The floor.** The parser takes 45 ns, and its profile is flat. A parser for one fixed dialect had reached about 33.
- **Long decimals.** A profile gave `FromFloat` 32 ns on each side. Ruling most floats out before its division changed nothing: 3.1 ns a call both ways.
