# A label from before 1970 was refused

**Found by** the tester of troubles reported in public, a model.

**How it showed.** A table with a `from` in 1900 was refused.

**Cause.** Its dates had the limit of the times of readings.

**Fix.** A `from` before 1970 means always.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime`.

**Cost.** None.
