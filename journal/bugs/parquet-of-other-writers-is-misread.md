# Parquet from DuckDB and pyarrow was misread, with exit status 0

**Found by** the tester of clients, a model.

| How it showed | Cause | Fix |
|---|---|---|
| 999 of 1,000 readings landed under ids that no row had | DuckDB takes the deltas of a 32-bit column in 64 bits. The library unpacks 33 bits as 32, with no error | DuckDB's delta pages are decoded as 64-bit, and cut to 32 |
| Readings stamped `24:00` were a day early | A time of day was spelt as an instant of 1970, which wraps | The day's end is spelt `24:00:00`, and any later time is no time |
| pyarrow's 96-bit times moved by the offset of `--tz` | They were UTC only for a list of known footers, though the manual has no such condition | They are UTC unless pandas says that they have no zone |

**Left.** What was stored wrongly stays until it is deleted. The changelog names the files to check.

**Test.** `TestDeltasMayBeWiderThanTheirColumn`, `TestADayMayEndAt24` and `TestTheFooterSaysWhetherA96BitTimeIsInUTC`, all seen failing without the fix.

**Cost.** Those pages are decoded whole. pyarrow's 96-bit times with no zone are now read as UTC, as Spark reads them.
