# One bad bit in an unfinished export crashed the stores

**Found by** the tester of stress, a model.

**How it showed.** Resuming the export ended one store after another.

**Cause.** The Parquet library panics on some damaged footers, and a footer had no checksum. Other damage was believed.

**Fix.** A footer is parsed only once its seal matches. For a file with no seal, the panic is caught. Either fails the export, and names the file.

**Test.** `TestABadBitInAFooterFailsOnlyTheExport`.

**Cost.** The seal covers the footer, and not the rows.
