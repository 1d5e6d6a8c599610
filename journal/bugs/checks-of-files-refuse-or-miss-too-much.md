# The new checks of files refused ordinary ones, and missed others

**Found by** the tester of the fixes to energy and files, a model.

| How it showed | Cause | Fix |
|---|---|---|
| One late reading at midnight stopped a file | Any step back to a midnight passed for 24:00 | A day later it must soon follow the last row, and share a field with it. `--column date=none` overrules that |
| A day that ends at 00:00 was stored early if the first meter lacked that row | One series was followed | Up to 256 are, by hash |
| Columns of states, firmware, types of meter and signal strength stopped files | A name or a word sufficed | Directions must differ within a meter. Numbers that may be measurements must overlap in time, as channels do |
| PM and other units passed if the first cell was blank | Only the first row was surveyed | Each column's first filled cell is |
| Files in kWh and in Wh shared a field | Units in headers were not compared | Those of power and energy are |
| The offset of a date's midnight was dropped | It went with the midnight | It must be that of `--tz`. Joining it to the time would be wrong on the days when the clocks change |
| Gzip with a zeroed member passed for whole | Zeros were passed over anywhere | Only at the end |
| The labels `NAT` and `Nan` were dropped | The marks of pandas ignored case | They must match exactly |
| Dates under `decommissioned` became labels | `commission` matched within the word | A heading that names an end wins |

**Left.** A column of zones' abbreviations is not checked, since `CET` often stands for the whole year. Nor is a column that is blank for 200,000 rows.

**Tests.** `TestAHarmlessColumnStopsNothing`, `TestAColumnIsCheckedThoughItsFirstCellIsBlank`, `TestAnOffsetBesideTheTimeIsCheckedInAnySpelling`, `TestFilesMustAgreeInTheUnitsOfTheirHeaders`, `TestZerosMayFollowOnlyTheLastMemberOfGzip`, and new cases for midnights and labels. Each test fails without the fixes.

**Cost.** Not timed: a hash of each row's id, and up to 200,000 rows read the slow way if a spare column is blank.
