# Nested Parquet columns were left out unlisted

**Found by** the tester of troubles reported in public, a model.

**How it showed.** Columns of lists were not imported, and nothing said so.

**Cause.** Only flat columns were looked at.

**Fix.** Nested columns are listed as left out.

**Test.** `TestANestedColumnIsListedAsLeftOut`.

**Cost.** None.
