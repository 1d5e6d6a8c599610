# Parquet was misread in silence

**Found by** the tester of troubles reported in public and the tester of the clients, both models.

**How it showed.** The text `1,250` was stored as 1250, even with `--decimal ,`. Spark's times moved by the offset of `--tz`. A decimal id became `30020000000000e-10`, and `nan` a meter. Lists were left out unlisted, and numbered channels shared a field.

**Cause.** The reader assumed that a file with types has nothing in doubt, and skipped the checks of CSV.

**Fix.** Text goes through those checks, and so does every id but those of Wattshed's own exports. Decimals are spelt in full. A 96-bit time is UTC where the footer shows Spark, Hive or a pandas column with a zone. Nested columns are listed. Columns of channels and of times are read, though they are not imported.

**Test.** `TestCellsGetTheChecksOfCSV`, `TestTheFooterSaysWhetherA96BitTimeIsInUTC` and `TestANestedColumnIsListedAsLeftOut`. No file from Hive itself was tried.

**Cost.** Text such as `1.250` needs `--decimal` if no other cell shows the mark. Unused columns of times are decoded.
