# When may a column of a file be left out?

A file may have one column of values and another that says what each is. If the second is left out, volts or therms are stored as load.
Each release had added a guess at which columns matter: lists of headings, lists of words, whether the values of two cells lie apart, and whether their rows keep a pace of their own.
Each report mended its own case. Two quantities in random order, with Polish names and like values, passed them all, and so did `therms`, which was on no list.

| Option | Result |
|---|---|
| More guesses | Rows of two like quantities in random order are, cell for cell, one quantity with a random grade. No rule tells them apart |
| Every column is imported or named in `--ignore` | Right, but a file with each meter's feeder or address needs a flag for columns that cannot matter |
| **A column may also be constant for each meter** (chosen) | Such a column cannot divide a meter's rows. It is checked for every row, across all the files of a command |

`paces.go` and `division.go` went, with most of the guesses in `quantities.go` and `label_values.go`.

**What stayed.** Constancy shows nothing in a file with one row for each meter, or where one meter has gas and another electricity. So the checks that compare a column with the time stay: AM and PM, zones, and a time of day beside bare dates.
So does the rule that a unit, or the name of a quantity, is the same for all meters. The plan was to delete the check of the time's heading too. It concerns a column that is used, and nothing replaces it.

**A second unit stops the command.** It used to refuse only the later rows, so the order of the files chose which unit was stored. Its message gives no whole command, since `--ignore UNITS` would work and be wrong.

**The message names every column.** Stopping at the first would take one run for each. So `import` reads on to the end, and `write` reads its files twice, unless their first row shows that they have no such column.

**Memory.** A meter costs an entry in a table of hashes, and 4 bytes for each column. Keeping the texts would have cost their length, so only the first 65,536 of a column are kept, for the message.

**Cost.** A repeat of 6 million rows of 500,000 meters, with a column of feeders, took 7.6 to 9.0 s where it had taken 5.5 to 7.2, in three runs each on three cores shared with the cluster. The command took 80 MB more.

**A blank is a value.** Taking it for "the same as before" would spare files that give an address once. But a blank beside `export` is two quantities.

## Hours at a change of the clocks

Hours 1 to 25 were read by the clock, which refused two rows and stored 22 an hour late. A day's numbers now show its numbering: 25, or both the skipped hour and the next in a day of 23. A day that is cut short asks for `%N`.
An interval may end at 02:00 by the old clock, unless the file also has 03:00 or 02:15, as one in another zone would.

## Parquet

168 files from fastparquet, pyarrow, Polars and DuckDB, in their codecs, encodings and versions of page, were compared with the same rows as CSV.

- fastparquet pads its pages, and the library has no way to cut one, also in its newest version. Those columns are read with the library's decoders, outside its pages.
- Floats of 16 bits came as text. The check for them had never run, since the library drops that type.
- With `has_nulls="infer"`, fastparquet writes a schema that says "required" over pages with nulls. pyarrow and DuckDB both read the ids into the wrong rows. Such a file is refused.

## An end by the old clock, with no row of the repeated hour before it

The row that ends as the clocks go back was recognized only after a row of the hour that came twice. That missed files with the newest row first, steps of two hours or more, and hourly rows where the clocks go back half an hour.
It is now also recognized when the meter's step leads to the instant of the change, and two further rows keep that step. "Halfway between its neighbours" was the first idea. But an hourly file that leaves the repeated hour out, with 01:00, 03:00 and 04:00, fits that too.
