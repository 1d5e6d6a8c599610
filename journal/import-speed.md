# What an imported row costs

## The goals

They were 2 million rows of CSV a CPU-second, for the command and the servers together, and no slower than ClickHouse.
**The first is missed, at 1.1 to 1.3 million.** The second is a draw: from 22% less to 4% more wall time, for 2 to 12% more processor time.

## The roofline

A row has an id, a time and three decimals. It is 49 bytes of CSV and 2.8 in the cold store. The goal allows it 500 ns.
Moving bytes does not bind: reading the file and finding its lines takes 7 ns a row. What binds is the number of passes over each value.

These come from profiles on a busy machine, so they are rough.

| Stage | ns a row |
|---|--:|
| Command: parse | 180 |
| Command: sort by meter | 85 |
| Command: code for the temporary file, and again for sending | 50 |
| Leader: make summaries and code them | 105 |
| Leader: the fleet's totals and each meter's hours | 75 |
| Leader: read the segment back before naming it | 45 |
| All: kernel, collector and scheduler | 130 |

The first six come to 540 ns, so this design cannot meet the goal on this processor even with no overhead.

## What each change gave

Millions of rows a CPU-second, on 3 CPUs of the busy machine, where single runs differ by 20%. The files are described below.

| Step | By meter | One day | By time |
|---|--:|--:|--:|
| The first whole version, with strips as the body and plain rows read apart | 1.00 | 0.79 | 0.80 |
| Rows in trays that are never copied; early spills; each time's successor remembered; lone points summarized by column | 1.14 | 1.31 | 1.19 |
| Decimals read while the line is cut; whole rows copied; sparse totals in one loop; buffers that double | 1.24 | 1.29 | 1.42 |

The noise hid most of those by themselves. These were measured alone.

| Change | Gain |
|---|---|
| Plain rows bypass the general reader | From 1,100 to 135–200 ns a row |
| The same for Parquet | The command's time for 3 million rows went from 4.6 to 2.2 s |
| Reading decimals while cutting the line | Within the noise, though I expected most from it |
| Padding the parsers against shared cache lines (not kept) | None: 2.8–3.4 s for the command against 2.9–3.4 |
| Parsing on one core, 64 kB at a time (not kept) | 2.9–3.2 s against 3.2–3.6 by time, and 2.0–3.0 against 2.3–3.6 by meter. But it caps a command at one core's parsing |
| `GOGC=400` for the command (not kept) | Within the noise |
| `GOMAXPROCS=1` for the command (not kept) | A fifth less processor time, and a quarter more wall time |

For 3 million rows the command takes 1.2 s from CSV, 1.3 gzipped, 1.0 from line protocol, and 2.5 from shuffled CSV.

## On a quiet machine

`tools/importcost/run.py` ran on 4 cores of an AMD EPYC, with a new cluster each time, in turn with ClickHouse 26.7 (chdb) on the same file. These are medians and ranges of three runs.
ClickHouse reads the file itself and writes raw rows to its own disk. Wattshed sends them through a router and a leader to a cold store.

| File | Wattshed, s | ClickHouse, s | Wattshed, M a CPU-second | ClickHouse |
|---|--:|--:|--:|--:|
| By meter: 300 meters, a year, 10.5 M rows | 3.03 (2.94–3.08) | 2.92 (2.89–3.03) | 1.14 (1.12–1.17) | 1.28 (1.25–1.34) |
| One day: 100,000 meters, 9.6 M rows | 2.96 (2.91–3.02) | 3.11 (2.84–3.49) | 1.25 (1.23–1.28) | 1.34 (1.18–1.36) |
| By time: 3,000 meters, 35 days, 10.1 M rows | 2.64 (2.60–2.81) | 3.38 (3.26–3.54) | 1.28 (1.17–1.31) | 1.31 (1.30–1.46) |

The commit before the last step above gave 1.01, 1.08 and 1.15 there. A repeat, which only compares, gives 1.3 to 1.55.
In other runs, each meter's and each day's counts, extremes and sums equalled DuckDB's for the first two files.

`tools/importcost/year.sh` loaded **a year of 100,000 meters, 3,504 million rows, in 271 s**, once, on 32 cores with ten commands at a time. The commands took 1,665 CPU-seconds and the servers over 855, so at most 1.39 million rows for each.
The output was cut before the last server's figure. The six groups held 1,317 to 1,658 MiB. The year's total took 0.07 s and counted every row; its sums were not compared with DuckDB's.

Small files take 0.04 s for one row, and 0.06 to 0.13 s for real files of 8,000 to 37,000 rows under their own dates.

## Shapes that nobody had tuned for

All the figures above are for bare CSV of at most 100,000 meters. So the same 2.88 million rows (10,000 meters, three days) were written in other shapes, and each was loaded into a new cluster.
These are single runs on 3 CPUs of a busy machine, built without the profile. Wherever the points were the same, so were all totals by hour and by meter, before and after.

| Shape | The command's processor time before, s | After | What changed |
|---|--:|--:|---|
| Bare CSV, by time; by meter | 1.1; 0.9 | | |
| Gzipped; 13 columns; shuffled | 1.6; 1.5; 2.8 | | |
| Line protocol; gzipped | 1.2; 1.8 | | |
| A quoted address with a comma | 4.3 | 1.5 | Such a row had gone to the general reader |
| Every cell quoted, CRLF | 2.2 | 1.5 | Quoted decimals are read in place |
| Parquet with doubles; with decimals | 3.3; 3.0 | 1.9; 1.7 | Each number had been spelt and parsed again |
| Local time, as the clocks go back | 6.9 | | Not mended. Rows within a day of a change take the general reader, which is four days in a year |
| Values of 17 digits, with gaps | 2.7 | | The servers take 4.0 s, against 1.2 to 1.9 for the others |

Hot time costs the servers 4.5 s for those rows, with its three copies. Each further file costs the command about 1 ms.

### A large fleet in order of time

This was the worst gap, and it is how a utility exports. A sorter holds 192 MiB. With a million meters that is two rows of each, so a map's lookup, a strip's coding and a step of the merge were paid for every second row.

| Option | Verdict |
|---|---|
| Larger sorters | Not built. Sixteen rows of a million meters take 670 MB, three times over, and the cliff only moves |
| A leaner table of ids | Not built. The table was 24% of the profile, and the short strips over half |
| Bins in a temporary file, by a hash of the id | Not built. Every sorted part would span all ids, so the merge would hold a page of each, and the least piece that a store must stage would grow |
| **Bins by range of ids,** cut from a sample of the first full sorter | Taken, once that sorter has fewer than 8 rows a meter. Rising ids beyond the sample open new bins |

| File | The command's processor time, s | Wall time, s | Its memory, MiB | Servers, s |
|---|--:|--:|--:|--:|
| 1 M meters, 24 rows each, ids rising | From 39.5 to 17.4 | From 25.0 to 14.7 | Not measured | 14.7, 12.4 |
| 2 M meters, 6 rows each, ids scattered | From 46.2 to 22.5 | From 25.6 to 17.3 | From 908 to 446 | 13.5, 14.9 |

Those are single runs too. The price is a second temporary file with all later rows, until they are sorted. A meter still has a fixed cost: before the bins, 1.44 million meters with two rows each took
6 µs a meter in the command and 10 to 12 in the servers, whose profile was flat. Bins are not split again, so with tens of millions of scattered or falling ids the runs are short again. That was not measured.

### Old and new in turn

Each file was loaded three times by `bcc16049` and by the new code, alternately, on the same busy CPUs. Each shape gains from only one of the changes. All totals agreed.

| File | The command's processor time: old, s | New | Wall time: old, s | New |
|---|--:|--:|--:|--:|
| A million meters by time | 38.6, 35.7, 37.0 | 19.9, 12.6, 17.7 | 27.5, 28.2, 26.5 | 18.6, 15.7, 17.0 |
| A quoted address | 3.9, 3.6, 4.9 | 1.3, 1.3, 1.5 | 4.3, 4.2, 5.3 | 1.6, 1.5, 1.9 |
| Parquet with doubles | 2.3, 2.3, 3.2 | 1.7, 1.5, 2.2 | 3.0, 2.6, 3.6 | 2.2, 1.9, 2.5 |
| Bare CSV, which none should change | 1.04, 0.88, 1.37 | 1.15, 1.03, 1.35 | 1.6, 1.3, 1.6 | 1.6, 1.3, 1.6 |

ClickHouse still loads the first file sooner, in 10 to 12 s. The servers' profile for bare CSV was flat, with no function of ours above 5%, so they were left alone.

## What is left

The command costs 400 to 500 ns a row on the quiet machine, and the servers about 250 at scale. So the command is where to look. Each core could parse into a sorter of its own, so that rows do not cross between cores twice.
Reading segments back stays, since nothing else holds an import's points.
