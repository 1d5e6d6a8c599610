# A decimal id in Parquet got an exponent

**Found by** the tester of troubles reported in public, a model.

**How it showed.** An id became `30020000000000e-10`.

**Cause.** Decimals were spelt with an exponent, which does for values but not for ids.

**Fix.** They are spelt in full.

**Test.** `TestCellsGetTheChecksOfCSV`.

**Cost.** None.
