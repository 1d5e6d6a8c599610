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

Some files that were read by luck now stop and name a flag.

## Tried or considered first

The generator at once caught the new code taking a short title line, which held a date, for the first row.

The tester of this fix found that it refused some sound files, and missed some others. All are mended, with tests in `doubts_test.go`:

- A quoted cell of two lines was taken for two rows. In one form, which the release had too, the reading went to a wrong meter.
- A row of units that begins with `TS` passed for another header.
- RFC 3339 in two zones, or across the autumn's change, passed for periods.
- A second header with numbers for names was missed, and one with another name for a chosen column passed as a repeat.

A further tester found three more, also mended: a row with two such cells, a numbered header straight after another, and a row with no time whose cell `TS` passed for a header. That last mend let through a second header whose time has no name, as a last tester showed, so a name in a value's column now counts too.

The same tester then swapped two columns under such a header, and showed that one with no known name, or another row of units, was only a refused row.

## One rule for second headers

Each of those mends asked whether a line *is* a header, by its names, and names can be anything. The question is now whether it *could* be one: it has no time, and is not plainly a row that has lost it.
Such a line is refused, and puts what follows in doubt. The first header ends the doubt, and a row that comes sooner stops the import. So titles and footers cost nothing. Lines that came under the first header, such as its units, may come again.
The time's own name now counts in any column, which covers a time that moves beside numbered columns.

`TestNoRowIsReadAfterALineThatCouldBeAHeader` and the generator, which now writes headers with foreign names, fail without it. `TestALineThatCanMisleadNoRowCostsOnlyItself` guards the sound files. One older sample wanted rows to be read after a new row of units, which is this bug, and now wants a stop.

It costs a stop at a line such as `offline,no link,no link`, which names the `--missing` that settles it. `Zeit,1001,1002` under a header of words is still a bad row, since nothing tells it from `Total,230,1`.

The tester of that rule, a model, found two more, and both have a sample in those tests that fails without its mend. A title such as `Meter,E123` above a repeated header stopped the import, since one known name made the stop final. It is now only a doubt, so two older samples stop a line later.
A new row of units under a repeated header passed for the first, if no row had come yet.

## Three forms that could be read in two ways

A foreign header straight under the first looked like a row of units. One that ran on from a last cell of text looked like a note with commas. One whose names were serial numbers of ten digits seemed to have a time.
They were first left open, since refusing them would refuse sound files too. But a file that can be read in two ways is to stop, and name a flag.

- A line under the first header is a row of units only if it looks like one: each value has a known unit, a name in square brackets or nothing, and volts are under the voltage (`units.go`).
- Any line with too many cells may run into a header, whatever its last column is. Only an excess of the header's own width counts, since rows under any other would be refused.
- A whole number outside the time's column no longer shows that a line is a row.

All three put the rows that follow in doubt, and `--one-header` settles that. `TestALineThatIsAHeaderOrSomethingElseStopsUntilAFlagSaysWhich` fails without the change, and `TestUnitsAndNotesNeedNoFlag` guards the sound files.
One older sample had a note of exactly the header's width, `a,b,c`, which is byte for byte a joined header. It now wants the stop, and one of another width takes its place.
Of some 190 respelt variants of three files, only those with a foreign word in the row of units gave another result than before.

Its tester, a model, found three more with a generator of files. A header after the separators that end each row was still missed, such separators alone passed for a header, and a rule of dashes or `Celsius` for names.
All are mended, with samples in those tests, and 4,000 generated files then showed no wrong value and no new stop.

It costs the flag for a file with an unknown unit, with a second line of names, or with an unquoted note that has as many commas as the header.
A header that is made only of fitting units, or of short numbers beside a word, is still read as units or as a row of totals. Nothing in the file tells those apart.
Comparing the values before and after such a line was considered, and is a guess.

## Names that start with a digit

The tester of the clients, a model, joined an export whose columns had OBIS codes for names, such as `1.7.0`, or whose time was called `15-min interval`. Its rows were stored under the first header's fields.
A short code passed for a date or a number, and any word that starts with a digit for a damaged time. A code is now a word, and a damaged time needs a value beside it.
Six samples in `TestNoRowIsReadAfterALineThatCouldBeAHeader` fail without that. It costs a stop at a row with a damaged time and words for all its values. The first version left out codes that could be a date, such as `1.8.10`, and the same tester showed that they did the same harm.
