# Numbered channels in Parquet shared a field

**Found by** a tester of file input, a model.

**How it showed.** Rows of several channels were stored as one field.

**Cause.** The reader assumed that a file with types has nothing in doubt, and skipped the checks of CSV.

**Fix.** Columns of channels and of times are read and checked, though they are not imported.

**Test.** `TestCellsGetTheChecksOfCSV`.

**Cost.** Unused columns of times are decoded.
