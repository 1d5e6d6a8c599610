# Ordinary files that were misread or refused

Copies of real export layouts showed three silent faults and five refusals. InfluxDB's CSV stored volts as load. TDengine's single quotes became part of
each id. A column that was one of the cluster's fields was left out with exit status 0. Headers of several rows, short rows, apostrophes before ids, weekdays and gzip were refused.
The cause of the silent three was the same: the importer assumed something that the file or the cluster could have told it.

## The cluster's fields

| Option | Result |
|---|---|
| Read `/v1/settings` | A write token may not, and the settings name the bucket |
| Ask, and use the defaults if that fails | Brings the silent fault back whenever a router is away |
| `GET /v1/fields` for write tokens, and stop if it fails (chosen) | A proxy that passes only writes now needs `--fields`. So does a pipe that must hold points from before any router is up |

## A row for each field

The first design switched to such rows whenever any cell named a field. On paper a column of alarms that once says `voltage` then sends that row's kilowatts to the voltage.
So the importer obeys a column only if it is given, or if its name says what it is. Other signs stop the import: two names of quantities or units in one column,
two texts under a name such as `channel`, or one meter and time with two values and two labels. Stopping at any text column that varies was rejected, since most utility exports have one for quality.
For the same reason `A`, `F` and `S` are not taken for units.

What is left: quantities with unknown names, under an unknown heading, at different times, still go to the one field that `--column` gives. The column is listed as left out.

## Short rows

Padding every short row, as most CSV readers do, would store `23` from a row that was cut within `230.5`, and shift the values of one that has lost a cell.
Accepting only rows that lack no imported column refuses ragged spreadsheets. The chosen rule is habit: a tenth of the rows so far, with 1,000 read ahead, must be short.
Two are needed, and no row may end in an empty cell, unless the row lacks only notes. `--short-rows` settles the rest. In such a file a row that has lost a middle cell cannot be told apart.

Short rows opened two holes that the width check had closed by accident: a joined export with fewer columns, and `1,250.5` spilling into the empty notes. Both are now refused.

## Headers of several rows

The old code judged each line under the header as it came, and refused even the units that it recognised. The lines before the first row are now judged as a block: a line of units vouches for the lines above it.
Taking every such line for the header was rejected, because an export with no rows may be followed by another with its columns swapped. An old test caught the first version reading on after a repeated header with other units.

## Gzip and CR

Gzip's checksum comes last, and the first value stands, so a file is unpacked twice. A pipe is not spooled, since a live one would never end.
Choosing the line end from the first line was rejected: joined files mix them. Every CR ends a line.

## Speed

Two million rows with `--dry-run`, on two cores of a busy machine, old and new in turn, three runs each:

| Input | Before, s | After, s |
|---|---|---|
| RFC 3339, three values | 1.21 to 1.58 | 1.55 to 1.73 |
| Date and time apart, every time new, CRLF | 2.86 to 3.20 | 3.27 to 3.41 |
| Line protocol | 0.28 to 0.31 | 0.30 to 0.34 |
| One renamed value beside a text column | 1.08 to 1.20 | 1.57 to 1.74 |
| A row for each field | | 1.42 to 1.51 |
| The first file, gzipped | | 1.86 to 2.09 |

CSV is about a tenth slower. The fourth file also pays for one look at 200,000 rows. It took 1.60 to 1.88 s while each row was fitted twice, once for its labels.

## The hour that comes twice, for a fleet

Local times in the autumn's repeated hour are told apart by the order of each meter's rows. That had been tried only on small files in order.

| File | What happened | Change |
|---|---|---|
| 10,000 meters, shuffled | 79,984 of that hour's 80,000 rows were refused, rightly. **The other 16 were stored on a guess,** since their meters' few rows were in order by chance. A test showed such a row an hour off | No meter is trusted while more of the file's meters run both ways than one way |
| 100,000 meters, in order of time | All 800,000 were refused, since the look ahead ended after 200,000 rows | The rows of that hour no longer count toward those |

I expected the second change to serve half a million meters. A run of 450,000 showed that it serves 200,000, because each meter's first row after the hour still counts. The others are refused by line, with advice.
With those rows exempt too, all 450,000 loaded, in 2 GB. 100,000 meters take about 470 MiB. Judging by the whole file's clock would need no memory, but would guess for a meter that lacks one of the two passes.

161 machine-made variants of three CSV samples and one of line protocol showed no misreading. One ordinary form is refused: R's row names together with a separator at the end of each line.
