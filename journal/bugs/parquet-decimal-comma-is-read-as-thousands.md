# A decimal comma in Parquet was read as thousands

**Found by** the tester of troubles reported in public, a model.

**How it showed.** The text `1,250` was stored as 1250, even with `--decimal ,`.

**Cause.** The reader assumed that a file with types has nothing in doubt, and skipped the checks of CSV.

**Fix.** Text goes through those checks.

**Test.** `TestCellsGetTheChecksOfCSV`.

**Cost.** Text such as `1.250` needs `--decimal` if no other cell shows the mark.
