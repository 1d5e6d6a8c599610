# Losses at the edge

**The problem.** With its router away for 35 s, a `Writer` stored none of the next 4,000 lines and went on returning nil. Through a default nginx, an export
that failed part-way gave exit status 0 and a short file.

## A Writer in an outage

| Option | Result |
|---|---|
| Stop at the first batch whose retries run out, and say so | Honest, but a collector's pipe ends with every long restart. It remains for callers who set `RetryFor` |
| Retry in place, for ever | One unavailable partition holds up all meters, as it does under Telegraf |
| Retry in place, but step aside after 2 s of failures that a router lays on single lines (chosen) | Order holds through a change of leader or an absent router. Healthy partitions go on |

Stepping aside is not enough by itself. A router may wait 4 s for an unavailable partition, so one request at a time would carry 1,250 points a second. While any
batch is aside, a new one therefore keeps its turn for only 100 ms. The held batches share 16 requests, and pause inside their turn, which bounds what they add to a sick cluster.
An overload does not make a batch step aside: there, slowing the sender is the point.

## A cut export

nginx speaks HTTP/1.0 to its upstream by default. That has neither chunks nor trailers, so a closed connection is the end of the answer.

| Option | Covers | Taken |
|---|---|---|
| A last line on every CSV | All, but it breaks every reader | No |
| A mark that the caller asks for, followed by the ending of a JSON answer | The client and the command line, through any proxy. It also carries the cause, `next` and known losses | Yes |
| `SO_LINGER` of 0 until the answer is whole | `curl` behind nginx, even when the router is killed, since the kernel then resets the connection | Yes |
| A quote that is never closed after a failure | A reader of a file whose download was not checked | Yes |

A reset may discard that last line, and a proxy that takes a reset for an end leaves `curl` with no sign. `end_mark` is the cure there.

## Parquet and workbooks

fastparquet ended with a segmentation fault on the old files, which had pages of version 2 and times coded as differences. Version 1 with plain times is read alike by
fastparquet and DuckDB. Both were changed at once, so which was the cause is not known. The router now writes Parquet, and the command line copies it.

Workbooks come from excelize. It makes the program larger, and its start-up adds 5 to 10 ms to every command. More rows than a sheet holds are refused, since most readers would look only at the first sheet.

Exporting 500,000 rows on two cores, three runs each, took 0.14 to 0.19 s as CSV or JSON, 0.31 to 0.42 s as Parquet (0.50 to 0.55 s when the command line made it),
0.41 to 0.60 s as a table, and 4.1 to 4.3 s as a workbook. The Parquet file is a tenth larger than before.

## Telegraf

With its buffer on disk, Telegraf 1.37.2 took about 2,000 readings a second, since it syncs each one. It still resends only its oldest batch. A collector that needs
more can pipe into `wattshed write`, which kept up with 5,000 healthy points a second while it held as many for a frozen store.
