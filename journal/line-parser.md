# Parsing lines and placing points

A router touches every byte that the fleet sends: about 96 a point, or 380 MB/s in the heatwave. The whole cluster has about
1,200 ns of CPU for each point, so the parser and the search for a partition cannot be left to chance.

Times are for one core of a virtual AMD EPYC. The machine was shared and a repeat could differ by half, so pairs were run
alternately, and the fastest of 11 runs is quoted where it says so.

## The library or our own

`go test ./internal/data/lineproto -bench Parse` times both on the same job: find the meter tag, and turn each field into a `point.Value`.

| ns a line | influxdata/line-protocol v2 | First specialised parser (`1e71a25`) |
|---|---|---|
| One tag, three short decimals | 532 | 70 |
| Four tags, fields in another order | 917 | 195 |
| Values of 17 digits | 528 | 315 |

The library alone would take nearly half of the cluster's budget. Ours keeps only what is stored, and reads `230.1` straight into a
mantissa and a scale with no float between.

The library stays, as the test oracle. 100,000 generated lines, a third of them damaged, must get the same verdict and the same bits
from both, and the fuzzer uses the same comparison. The deliberate differences are listed beside that test. One is that a quoted
string cannot hold a newline here: strings are never stored, and a stray quote must not swallow the valid lines after it.

## A fast number, or a known shape

The first parser found each number's point and end with word arithmetic and no branch on its length. It still cost about 210
instructions a field, of which half went on finding out where the number was. But a fleet's lines differ in their digits and in
almost nothing else. So the second parser (`8da9c63`) learns the **shape** of each valid line's fields and timestamp: every byte
but the digits. It hashes a later line to a shape, checks all of it in one pass of 8 bytes a step, and reads the numbers with
stored masks. A line that matches no shape takes a plain, slow path, and is learned.

| ns a line, fastest (median) of 11 | Word arithmetic (`a69d02d`) | Shapes |
|---|---|---|
| Fixed decimals | 69 (105) | 58 (83) |
| Trailing zeros trimmed, as most clients send them | 73 (106) | 56 (84) |
| Four tags | 108 (182) | 98 (156) |
| Values of 17 digits | 322 (508) | 165 (203) |

From counting instructions I expected shapes to halve the time. They took off a fifth, and the profile is now flat. They were kept
because the gain holds for every row, and because one mechanism replaced separate fast paths for decimals and for nanosecond stamps,
and covers integers and other precisions too.

At first a shape refused long numbers, so such lines were parsed and then learned in vain, every time: 540 ns. Now a shape records
where they are. They are converted with one 128-bit division, whose remainder decides the rounding; a test holds it against
`strconv` on 900,000 numbers, two thirds of them at or beside a point midway between two floats.

## Tags that must be judged, and a tighter shape

Once a setting decides about each tag, a line whose tags differ from the last line's cost half as much again. So the parser now remembers the text *between* the values of
tags that it drops, and applies the settings only when that changes. Shapes are matched 32 bytes a step by mask, and the digits are checked once they are in hand.

| ns a line, fastest (median) of 9 or 21, on a busy machine | `af08deb` | With the settings (`7028370`) | Now (`07caa29`) |
|---|---|---|---|
| Fixed decimals | 55 (87) | 56 (89) | 49 (74) |
| Trailing zeros trimmed | 57 (87) | 56 (90) | 49 (79) |
| Four tags, one of them different on each line | 108 (157) | 173 (238) | 73 (125) |
| Values of 17 digits | 156 (207) | 191 (223) | 188 (219) |

The aim was 35, which a parser with AVX-512 had reached. The profile is flat: two fifths go on turning 30 digits into numbers. Branching on short numbers and on trailing zeros
gave 44 to 47 (74). It was left out, since its gain depends on the data.

## Finding the partition

| ns a look-up among 2,000 ranges, cache warm | Random hex ids | Ids with shared prefixes |
|---|---|---|
| `sort.Search` over strings | 111 | 108 |
| 7 bytes a level as one integer, branchless binary search (`a7f0d61`) | 25 | 51 |
| The same levels, each a B-tree of 8 keys a node (`a69d02d`) | 14 | 35 |

The microbenchmark misled me. In a real router the search and the read of the partition took 28% of all CPU, about 175 ns a point.
Each request runs on whichever core is free, finds the index gone from its cache, and with scattered ids touches all of it. Three
changes followed:

1. The index holds the 16 bytes that a point needs, so the partition itself is not read (`4bfb947`). The share fell to 12%.
2. Points are looked up 32 at a time, so that their misses overlap (`961583f`). That did nothing: one search is long enough to fill
   the processor's window. `perf` showed 43% of the search's samples on the single load of the result.
3. The search returns an address, and a second tight loop reads all 32 (`c66c0ca`).

## The batch format

The first design had columns. Rows were built first (last in `203a05f`): a router scatters each request over 6 to 900 groups, and with
a few points for a group, a set of columns for each would be mostly headers. Each row was a difference from the one before. Alone on a
quiet machine that took 21 to 26 ns to encode and 23 to decode.

A point is encoded once but decoded four times, and in real stores `perf` put 12.4% of all the servers' samples in this package. Each row's
position depended on the last row's tag, and each id was rebuilt from the last. So columns of one width were built too, in segments of at
most 256 points. `go test ./internal/data/batch -bench Codec`, on a machine busy enough to double every figure:

| | Bytes a point, regional / scattered | Encode, ns | Decode and validate, ns | Decode alone, ns |
|---|---|---|---|---|
| Rows | 14.2 / 27.6 | 36 to 53 | 32 to 45 | the same |
| Columns | 13.2 / 26.1 | 56 to 71 | 27 to 46 | 22 to 24 |

Columns alone gained next to nothing, against my guess of three quarters: most of the time was checking that each value is canonical, not finding it.
They made it easy to split that check off, and only the leader now makes it. In a profile of real stores the package then had 4.9% of the samples,
though that profile caught more flushing than the first. Columns stay. They cost about 25 more bytes for a segment of one point.

The change also exposed a flaw in the router. Its window counted only bytes, so points that coded to almost nothing overfilled it, and goodput at ten
times capacity fell by a fifth in the simulated test. A point now counts for 4 bytes beside its own.
