# Where exchanges and facts are kept

## The problem

Renewing 5% of 40 million meters a year makes 5,000 exchanges a day, and 10 million in five years. A day's file must load in seconds, and be as durable as labels.
A store must find a meter's exchanges in its scan even where the readings show no break, since a new meter may start higher.

## Options

| Option | Verdict |
|---|---|
| Dated labels | Dates round to cold buckets, a row replaces all later history, and `labels import --replace` would drop them |
| A section of the labels' file | No change to the catalog. But each import would upload all labels again, each backup would copy them, and replacing a damaged file of labels would lose the exchanges. Not built |
| Points of a reserved field | They would go cold as means, and expire. A withdrawal would be an edit in each group, so a file could not be atomic |
| **A second file of the labels' format** | Chosen. It shares their sorting, staging, versions, tickets, backups and cache. Only the merge of one meter's rows differs |

`_rate` and `_interval` are columns of the labels' file, since they have the labels' dating. They have fixed places after the eight, so a survey's match did not change.

## Numbers

`tools/exchangecost.sh PROGRAM 40000000 10000000`, with all processes on 3 cores that other tests shared:

| Import | Seconds | File, MB |
|---|--:|--:|
| Labels of 40 million meters, with `_interval` | 250 | 249 |
| 10 million exchanges | 85 | 236 |
| 5,000 more, three times | 6.5, 3.8, 3.7 | 237 |
| The first `_rate`, which adds a column to every block of the labels | 19 | 249 |

A day's rows are scattered, so with the labels' blocks of 8,192 rows they would touch 98% of the blocks. With 512 they touch 23%, and the others are copied as they are.
Small blocks would have made a read of the bucket for each, twice, so a pass over a whole file now reads 512 KiB at a time, and a scan joins its reads of neighbours.
The cost still grows with the file, since that is uploaded and read back whole. A small overlay that is merged in now and then would end that, for a third file in every scan.

## A delete keeps exchanges

The usual delete removes false readings, or a history that is then imported again. Dropping its exchanges would silently bring back a false bill where the new meter starts higher. So they stay, and the command names the meters that have any.

## What it costs energy

Every query of energy now asks group 1 which files are current, so on a cluster with a cold store it fails while that group is away. Answering without the facts would be a guess. The catalog says whether the labels have facts, so a cluster with none still reads no file.
