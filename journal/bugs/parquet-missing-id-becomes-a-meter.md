# A missing id in Parquet became a meter

**Found by** the tester of troubles reported in public, a model.

**How it showed.** Readings were stored under the meter `nan`.

**Cause.** The reader assumed that a file with types has nothing in doubt, and skipped the checks of CSV.

**Fix.** Every id goes through those checks, but for those of Wattshed's own exports.

**Test.** `TestCellsGetTheChecksOfCSV`.

**Cost.** None.
