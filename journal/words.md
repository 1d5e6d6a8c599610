# How does a point get from a leader to its first block?

## The problem

At `d5497f8` a point was coded or decoded eleven times before its first block. Its id was decoded three times and looked up twice. A flush turned words into values and those into
columns, and a seal turned the columns into values and those into integers. In a real cluster, checking, applying, flushing and sealing took about 330 ns a point. Every row had all the
cluster's fields, and a small query waited for the disk once for each run.

A throwaway prototype had shown a third of that cost. It logged numbers in place of ids, kept one word a point, and wrote those words to disk in order of arrival. It had three fields, no
queries, no checkpoints and no copies.

## The design

Records come from the router. The leader logs **sheets**. A replica packs them into **words**, a flush squeezes the words into runs, and a seal hands their lanes to the block's writer.
A usual value is an integer all the way.

| Question | Options | Chosen |
|---|---|---|
| What names a meter in the log? | Its id; its number; both | Both. See below |
| What holds the values in the log? | Words in a layout that the leader keeps; columns with their own ranges | Columns. By our count they cost about 70 more instructions a point and 3 B less, which is a tie, and they need no state at the leader. Not built both ways |
| In what order is a flush? | Of arrival, as it lies; of id | Of id. By arrival, 100 neighbouring ids are 800 reads and not 8, and every export is a transposition. The reordering itself is 4 to 8 ns. Not built |
| How are its pages coded? | Not at all; by field, with patches; as differences of whole words | Differences, 3.7 B a point against 8.4 and 3.2. By our estimate a byte costs 3.5 to 6 ns in writing, two copies and reading, so plain words would have cost more than the squeezing saves |
| When is a layout learnt? | For each flush; when it stops suiting | The second, for each set of fields. Rows of one layout go to the seal as integers, and mixed ones as values |
| Who recognises a resent request? | Each replica, by a segment's digest; the leader, before the log | The leader, by the digest of a request's records. A new leader knows none, but the retries that follow a failover are still in memory |
| How do old files open? | Rewritten at the start; converted as they are read | As they are read. No file changes, so a crash cannot come in the middle, and replicas cannot part. They are gone after a late window |

## Ids, numbers or both

With numbers alone, every table must be the same, thinning must go through the log, and a hole in a log or a damaged dictionary loses points that could be salvaged before.
We built the most favourable version of it, which leaves out the ids of numbered meters and checks nothing ("sheet: try a log without the ids of numbered meters").

These are ns a point from `perf`, over 30 s of `wattshed bench --batch 5000 --meters 2400000 --interval 1500ms --late-window 90s --max-delay 60s` on 3 CPUs. Each is one run.

| Ids | Log | Encoding | Calls and frames | Log files | Those three | All |
|---|---|--:|--:|--:|--:|--:|
| Regional | Both, 9.1 B | 30 | 66 | 37 | 133 | 571 |
| | Numbers | 24 | 67 | 35 | 126 | 563 |
| Scattered | Both, 17.5 B | 30 | 76 | 41 | 148 | 588 |
| | Numbers | 25 | 66 | 31 | 122 | 567 |

Applying was also 5 to 6 ns less, since that follower checks no number. So the ids cost 2 to 5%, and we kept them. A number is then only a hint. It counts under the random identity of the table that gave it,
and a replica uses it once it has itself seen the id that goes with it. Nothing can become impossible to name, so there is no new kind of known loss. After a change of leader, a follower reads ids for one interval,
as it always used to. The simulator catches both planted bugs in the first seed: taking the leader's numbers for one's own, and keeping those of a former leader.

## Measured

```
go test ./internal/storage/hot/window -run xx -bench Window -benchtime 1x -meters 500000
```

Each cell is `d5497f8`, with the same benchmark put on it, and then the new window. They are thread times from one run each, side by side, with no profile for the compiler, on a busy machine. Alike runs differ by up to a third.
"Leader" is decoding a batch before, and now reading records, numbering them and making sheets. "In all" has Apply twice. The old side leaves out the router's encoding, which the leader has taken over, and its digests of resent
segments. The seal includes the block's writer, which also became faster.

| Traffic | Leader | Apply | Flush | Seal | In all | Memory, B a meter | Runs, B a point | Log, B a point |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| regional | 22, 45 | 62, 32 | 54, 30 | 85, 49 | 285, 188 | 114, 117 | 3.2, 3.8 | 12, 9 |
| scattered | 24, 46 | 66, 35 | 58, 36 | 72, 48 | 287, 201 | 113, 117 | 3.7, 4.3 | 21, 17 |
| collectors | 25, 56 | 73, 40 | 53, 32 | 82, 53 | 306, 221 | 114, 118 | 3.3, 3.8 | 19, 9 |
| shuffled | 24, 141 | 188, 81 | 62, 35 | 62, 47 | 524, 385 | 113, 117 | 4.2, 4.7 | 21, 19 |
| jitter of 400 ms | 22, 47 | 68, 36 | 59, 34 | 81, 46 | 298, 198 | 113, 117 | 4.6, 5.1 | 13, 9 |
| long decimals | 39, 93 | 84, 57 | 108, 77 | 178, 188 | 493, 471 | 222, 232 | 25.1, 19.4 | 27, 25 |
| ids of 96 B | 52, 87 | 106, 43 | 59, 31 | 80, 46 | 403, 248 | 191, 195 | 5.0, 5.5 | 51, 48 |
| 16 fields | 74, 100 | 159, 91 | 150, 87 | 220, 146 | 763, 516 | 222, 232 | 13.0, 15.9 | 42, 25 |
| 1% with 64 fields | 61 | 60 | 37 | 51 | 269 | 124 | 5.1 | 11 |
| with a 1 kHz meter | 21, 50 | 69, 40 | 53, 30 | 80, 64 | 292, 223 | 117, 118 | 3.2, 3.7 | 13, 9 |
| every 150 ms | 24, 45 | 214, 56 | 51, 14 | 60, 29 | 562, 201 | 17,546, 5,130 | 1.9, 2.6 | 17, 7 |
| every 1.5 s | 23, 50 | 110, 83 | 68, 20 | 79, 39 | 389, 275 | 565, 490 | 2.1, 2.8 | 12, 8 |
| irregular, to the ns | 21, 43 | 99, 71 | 86, 61 | 74, 51 | 379, 296 | 189, 189 | 9.4, 10.1 | 15, 12 |
| any meter may be late | 22, 49 | 95, 63 | 67, 44 | 69, 38 | 349, 256 | 142, 142 | 5.2, 5.9 | 11, 8 |
| 2% resent after 4 min | 20, 44 | 115, 89 | 48, 27 | 66, 49 | 363, 298 | 113, 117 | 3.2, 3.7 | 13, 9 |

Small queries read the last 6 minutes. "Uncached" drops the files from the page cache before each 101 queries.

| Traffic | Scan, ns a point | Sum | Latest, ns a meter | One meter, µs | Uncached | 20 neighbours, uncached | A prefix, uncached | 20 scattered, uncached |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| regional | 37, 31 | 13, 10 | 618, 514 | 46, 42 | 393, 163 | 651, 397 | 664, 232 | 4,296, 2,320 |
| scattered | 44, 28 | 13, 10 | 595, 564 | 46, 40 | 473, 152 | 714, 445 | 597, 291 | 5,593, 2,386 |
| long decimals | 57, 46 | 23, 22 | 674, 610 | 57, 55 | 359, 199 | 690, 492 | 552, 275 | 6,743, 2,902 |
| 16 fields | 104, 117 | 17, 12 | 1,119, 1,084 | 68, 55 | 444, 221 | 947, 693 | 857, 344 | 5,967, 2,908 |
| every 150 ms | 29, 18 | 10, 6 | 14,246, 3,741 | 95, 67 | 549, 377 | 2,837, 2,262 | 3,599, 1,484 | 3,130, 2,605 |
| irregular, to the ns | 34, 32 | 14, 11 | 607, 556 | 54, 36 | 374, 158 | 714, 274 | 571, 204 | 6,035, 1,765 |

Of the 81 ns that the few wide meters add, about 13 fall on the others, for sorting a sheet by shape. Most of the rest is their own 64 columns of two or three points each.

Single steps, in the order in which they were made:

| Change | Effect |
|---|---|
| The first version | In a cluster with scattered ids, checking, applying, flushing and sealing took 268 ns, from 331 |
| Packing by the ranges of a sheet's columns, and ids in blocks of 16 | The sheet of a scattered call takes 19 ns, from 35 |
| Beginning a query's reads together | Most of the uncached columns above |
| Following the trail of numbers from sheet to sheet | Numbering takes 13 ns in a cluster, from 16. The second run also had a new profile |
| A layout for the whole of a point that comes a field at a time | 3.8 B in runs, where plain words took over three times as much. Each field still costs about a quarter more time than at `d5497f8` |

With 20 M new meters in 15 s on 3 CPUs, the servers took 0.86, 0.92 and 1.04 M points a CPU-second at `d5497f8`, and 1.00, 0.98 and 1.00 M now. The worst p99 was 102 to 123 ms, and is 102 to 113.

## In a cluster

These are whole clusters of three stores and a router, at `d5497f8` and `8be11ab7`, so they include the other changes to the router, the log and queries. The two ran alternately, three times each, with the
four shapes side by side on 32 idle cores and one disk. All used `wattshed bench` for 48 s, the first three with `--interval 750ms --late-window 45s --max-delay 30s`, which seals but does not go cold. Every audit was clean.

| Traffic | Points a CPU-second before, M | After | Worst p99 before, ms | After |
|---|--:|--:|--:|--:|
| Large requests: 2.9 M points/s and 300 queries/s on 5 CPUs | 0.97, 1.04, 1.10 | 1.37, 1.29, 1.30 | 74, 67, 59 | 96, 74, 106 |
| Long decimals with scattered ids of 96 B: 0.77 M on 3 | 0.37, 0.42, 0.44 | 0.48, 0.45, 0.45 | 117, 124, 100 | 113, 103, 126 |
| Scattered, shuffled and jittered collectors: 0.77 M on 4 | 0.45, 0.48, 0.49 | 0.57, 0.54, 0.54 | 38, 39, 39 | 111, 48, 164 |
| 12 M scattered meters on 5, with a store killed for 5 s | 0.73, 0.85, 0.86 | 1.00, 0.92, 0.94 | 206, 205, 255 | 110, 139, 149 |

So the whole gains a quarter on large requests and about a tenth on the rest, far from the twice that was wanted. The killed store was ready after 2.3 to 3.2 s, from 2.8 to 3.7.
The worst waits rose in two rows, and we did not find out why.

## After a stop of all nodes

We killed every node of `wattshed bench --meters 15000000 --batch 5000 --scattered` in its heatwave, on 3 CPUs, which is the load of the whole fleet on 8. In the last of four runs:

| Seconds | What happened |
|--:|---|
| 2.6 | The three stores read their logs from one disk |
| 0.3 | Elections |
| 0.7 | The leaders loaded their tables, at about 110 ns a meter |
| 2.6 | They replayed up to 45 s of log, at about 45 ns a point with its reading. Other stores' followers, and the router's refusals, took over half of the CPUs |

So every group took live points 3.6 s after the stores had begun to serve, and 6.2 s after their processes had started. The goal was 3 s. Before the meters' times were saved at the start of a flush it was 4.8 and 5.4 s.
Flushing more often would shorten both the log and the replay, at the price of more runs for each query. That was not tried.

## What binds

No stage is near its floor, which we put at 15 ns for the leader, 10 for each Apply, 10 for the flush and 25 for the seal. The profile is flat: about 40 passes of 1 to 6 ns.

- **Instructions.** With everything in the cache (`BenchmarkStages` in `role/store`), reading records takes 5.5 ns, placing them 3, the digest 1.8, numbering 4 to 5, the sheet 20 and decoding it 3.
  A loop of 18 instructions takes 1.7 ns on a core that shares its other thread, and the compiler uses no vectors.
- **Memory.** An Apply touches about 70 B a point, in the meter's state and cell. That is 9 of its 35 ns. The 1.5% of late points miss the cache about nine times each.
- **Repeats of flushed points** still cost 2.5 µs each on both replicas that apply. Looking them up before the log would halve that, but credit is measured in Apply and would no longer see it. It is not built.

## What did not work, and wrong guesses

- That the first version would be near the floor. By counting instructions we expected 12 ns for Apply and 18 for the sheet, and got 40 and 47. Each plain pass over a column costs about 1 ns here.
- **Packing hexadecimal digits eight at a time** was no faster than a table, at 0.8 ns a byte. Sixteen at a time, checked after they have been packed, takes about 0.2.
- **Moving out a whole cell** when it overflows. A cell's room follows the last period, so it mostly lacks one row, and moving all of them doubled it. Long decimals took 263 B a meter, and take 231 with only three rows moved.
- **A table of 4 B for each of the leader's numbers.** Replicas nearly always number alike, so a bit now says that.
- **Loading the table without comparing ids** was lost in the noise of a benchmark: 91 to 194 ns a meter against 112 to 198. Fresh pages and misses are most of it. It stayed, since a real restart's profile had a fifth of the loading in that search.
- **Converting all of an earlier release's page** for one look-up took 60 µs, which would have added many seconds to the replay after an upgrade. Converting only the wanted meter takes 2.
- **Packing only hexadecimal digits.** Segments had packed any 16 letters, so ids with a long fixed ending doubled the log. An ending that all ids of a sheet have is now written once.
- After a restart, a third of the time went into look-ups, as it probably had before. A loaded meter was taken to report every 19 s, so a flaky one's next gaps went unnoticed.
