# Dates with a midnight lost their column of clock times

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** The dates ended in `00:00:00`, and the times of day beside them were left out.

**Cause.** A time that could be parsed was taken with no look at the other cells or rows.

**Fix.** Midnights beside a column of clock times stop the file (`beside.go`).

**Test.** `TestAColumnThatContradictsTheTimeStopsTheFile`.

**Cost.** None.
