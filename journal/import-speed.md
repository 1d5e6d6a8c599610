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

## What is left

The command costs 400 to 500 ns a row on the quiet machine, and the servers about 250 at scale. So the command is where to look. Each core could parse into a sorter of its own, so that rows do not cross between cores twice.
Reading segments back stays, since nothing else holds an import's points.
