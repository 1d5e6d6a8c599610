# CSV values and times were stored wrongly

**Found by** the tester of the clients, a model.

## How it showed

`GMT-05:00` was read as UTC. In a file with no header, `1,25` became 25. A second header in another order swapped the fields. `--dash period` was ignored after seconds, and `--missing -999.9` beside `--decimal ,`. With over 1,000 meters, hourly rows were stored at midnight.

## Cause

Each was a guess that nothing checked. The dash was weighed in only one spelling, and in the others a pattern decided. The first delimiter that gave enough cells won. Only an identical line counted as a header. The error of parsing a mark was dropped. The check of bare dates looked at 1,000 rows.

## Fix

- Every time that ends in a sign and hours goes through one function, which obeys `--dash` first, and otherwise takes the spelling, the other rows, or neither.
- With columns by position, the delimiter comes from the first line that has a time in its place. If two fit, `--decimal` must choose.
- A line that is no row and names columns is compared with the header. If they differ, the import stops.
- A mark is parsed with either decimal mark.
- Bare dates are checked over 200,000 rows, and doubted beside a column called hour.

## Tests

`TestEveryLineOfAGeneratedLayoutIsReadRightlyOrAccountedFor` in `internal/command/csvimport` writes seeded files with a known answer for each line. Two in three of them failed before. `doubts_test.go` has each original case, and all fail without the fix. A tool that respells samples as spreadsheets do gave 100 variants of two files: none was misread.

## Cost

Some files that were read by luck now stop and name a flag. A second header that shares no name with the first, and has no usual one, is refused as a row, and the rows after it are still read by the first.

## Tried or considered first

The generator at once caught the new code taking a short title line, which held a date, for the first row.

The tester of this fix found that it refused some sound files, and missed some others. All are mended, with tests in `doubts_test.go`:

- A quoted cell of two lines was taken for two rows. In one form, which the release had too, the reading went to a wrong meter.
- A row of units that begins with `TS` passed for another header.
- RFC 3339 in two zones, or across the autumn's change, passed for periods.
- A second header with numbers for names was missed, and one with another name for a chosen column passed as a repeat.

A further tester found three more, also mended: a row with two such cells, a numbered header straight after another, and a row with no time whose cell `TS` passed for a header. That last mend let through a second header whose time has no name, as a last tester showed, so a name in a value's column now counts too.

Not fixed: a joined export whose header shares no name with the first, or whose row of units differs. That line is refused, and the rows after it are read by the first header. `test/known/joined-csv-export-with-other-names-is-read-by-the-first-header.py` shows it.

The same tester then swapped two columns under such a header. A field's name now counts in any column.
