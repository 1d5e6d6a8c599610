# A sound Parquet file was called damaged

**Found by** the tester of troubles reported in public, a model.

**How it showed.** A file with Hadoop's LZ4 was refused as damaged.

**Cause.** The library cannot read that compression, and its failure passed for damage.

**Fix.** An unsupported compression is named.

**Test.** `TestCellsGetTheChecksOfCSV`.

**Cost.** None.
