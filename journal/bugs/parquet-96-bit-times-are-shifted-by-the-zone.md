# Spark's times were shifted by the zone

**Found by** the tester of troubles reported in public, a model.

**How it showed.** Times of 96 bits moved by the offset of `--tz`.

**Cause.** That type names no zone, and was taken for local time.

**Fix.** It is UTC where the footer shows Spark, Hive or a pandas column with a zone.

**Test.** `TestTheFooterSaysWhetherA96BitTimeIsInUTC`. No file from Hive itself was tried.

**Cost.** None.
