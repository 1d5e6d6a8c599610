# Each row in exactly one file

## The problem

A router spells a row of CSV in about 480 ns, so a day of the fleet's quarter-hours is half an hour of one core, and 650 GB through one connection. The stores must write it themselves. Any of them may die,
or wake from a pause and finish a request long after another has done the same work.

| Option | Why not, or why |
|---|---|
| Each group writes its own rows | A step that a threshold cuts would be two rows |
| Unique names for each attempt, and delete the losers at the end | A late request can land after the end |
| Fixed names that are overwritten | Attempts must then cut files at the same rows, which late points and going cold prevent. And `_SUCCESS` could count another version's rows |
| **Fixed names that are never replaced, and each file says where the next begins** | Whoever loses a race reads the winner's footer and goes on from there. Resuming is the same act |

Only the last was built. A part is read by the ordinary Reader, on the store that leads most of it, so cutovers and tiers need nothing new. For that a store's certificate may now ask for pages,
which gives it nothing that it lacked. The plan is deleted after `_SUCCESS`, and whoever has read a plan checks that there is no `_SUCCESS`, so a second plan can never take effect.

## The cost

Parquet takes 1.3 µs for a row of three summaries, which is as much as summing its 60 hot points. Half is zstd, and a quarter is the library's boxed values.

| `BenchmarkQuarterHours` | ns a row | Bytes |
|---|--:|--:|
| **Plain** | 1,343, 1,307 | 29 |
| Dictionaries for counts | 1,406, 1,452 | 30 |
| And for extremes and times | 1,199, 1,276 | 24 |

I expected more of dictionaries. They gain under a tenth, and long decimals would make them large, so the columns stay plain.

Giving each value its level as it is set, and not in a second pass, took 1,669, 1,333 and 1,461 ns to 1,567, 1,279 and 1,388. Boxing is still 30%, and only writing into the library's private fields would remove it.
Snappy in place of zstd took about 1,000 ns, for 42 bytes a row in place of 30, and was not kept.

## Halving it

[A later run](a-full-cluster.md) took twice as long as [the first](fair-reads.md). That was the host, and no regression: below, `6afe3ad6` gave the first figure and `f6cdc6b4` is the later program.
All three ran at the same time on the same four busy cores, three times each, with every row checked. These are the stores' processor seconds for a day of 8,000 meters, which is 768,000 rows.

| | `6afe3ad6` | `f6cdc6b4` | With the three changes below |
|---|--:|--:|--:|
| Cold | 1.65, 2.01, 2.38 | 1.58, 1.90, 2.32 | 0.78, 0.84, 1.01 |
| Hot | 3.21, 3.54, 3.81 | 3.12, 3.56, 3.75 | 1.62, 1.72, 1.76 |

Ten minutes of 15 cores allow 2.3 µs a row. A hot row has 180 values, and decoding and adding one takes about 25 instructions with no vectors. With 19 cells of Parquet at about 40 each, the floor is about 0.5 µs hot and 0.2 cold.

**Parquet by whole columns.** I had blamed zstd and given up on dictionaries, but both results came from the library's boxed cells. The writer now keeps a row group as plain words, finds each column's distinct values
with the library's hash table, and lays out the pages itself. So zstd sees about 25 bytes a row in place of 150, and only distinct values become floats. `BenchmarkQuarterHours` went from 1,300 ns and 29 bytes a row to 178 and 17.
A column with over 32,768 distinct values stays plain.

That costs 180 lines which the library had. A row group has about 58,000 summaries in place of 140,000, with one page for each column and no index of pages. DuckDB, both of ClickHouse's readers and the library read the files.
I could not install fastparquet or pyarrow, and only read the former's source.

**A walk in one pass.** Rice codes were joined, unzigzagged and added up in separate loops. These are ns for a point of three fields, the least of 24 short runs side by side.

| | Before | After |
|---|--:|--:|
| One loop, and escapes found 64 at a time | 11.4 | 9.7 |
| **Also a table for the sign and the low bits** | 11.4 | 7.1 |

The first loop gained so little because the compiler ran out of registers. Decoding to `Value`s through that loop and a second pass was no faster than before, 13.6 against 13.1, so that keeps its own loop.

**Steps as integers.** Each point became a `Value` only to be taken apart again, which was 19% of a hot export's samples with the walk itself, and each step went through a 128-bit total, which was 4%. An aggregate by meter now reads integers, and adds up
the steps that lie within one chunk a field at a time. The walk and the sums then had 15%. Timed alone it showed nothing, on a machine whose load doubled between the runs.

What remains is flat. Coding a page and decoding it on the same store takes 8 to 12%, which is the price of reading through the ordinary Reader.
