# A column of AM and PM was ignored

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** Readings were stored twelve hours off.

**Cause.** A time that could be parsed was taken with no look at the other cells or rows.

**Fix.** A half of the day or an offset that contradicts the time stops the file (`beside.go`).

**Test.** `TestAColumnThatContradictsTheTimeStopsTheFile`.

**Cost.** None.
