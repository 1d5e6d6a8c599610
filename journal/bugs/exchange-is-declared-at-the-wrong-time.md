# An exchange was declared at the wrong time, with exit status 0

**Found by** the tester of public reports and files, a model.

**How it showed.** A time of day beside `2026-10-14 00:00:00`, a column of AM and PM, and a column `timezone` were dropped. Of `date` and `timestamp`, the latter was taken, 19 days later.

**Cause.** Tables of exchanges and labels shared only the parsing of one cell with `import`, and none of its checks of the other cells.

**Fix.** A table's row goes through the same joining of date and time, and the same checks, with the same survey of the columns. Two columns that could each be the time must agree, unless one is chosen. A quoted cell may now have several lines, if its column is not used.

The first attempt knew a rival only by its usual name, and a time of day only by its colon. Its tester found six more forms, such as `date,hour,minute`. Now any column that may hold the time needs a choice, or `--ignore`. A reviewer then found `14h30`, `T14:30`, more headings, and a date that is a Unix time.

**Test.** `TestATablesTimeIsHeldAgainstTheRestOfItsRow` and `TestTheZoneOfALabelsRowMustBearOutItsFrom`.

**Left.** Exchanges that were declared wrongly stay, since nothing shows which they are. The changelog says how to mend them. Bare digits such as `1430` count as a time only under a heading that suggests one, since `2019` under `built` is a year.

**Cost.** The first 200,000 rows of a table with further columns are cut into cells twice.

**Third attempt.** A reviewer found that `2pm`, `noon` and a column named `Stunde` were still dropped. Beside a bare date, a spoken time now stops the file under any heading, and so does any text under a heading that suggests a time, in some fifteen languages. `labels import` asks about a spoken time too.
A bare `14` under a heading of another language still passes, since nothing tells it from a house number.
