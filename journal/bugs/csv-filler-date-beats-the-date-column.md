# A filler date in the time beat the date column

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** Each time of day had a filler date, and the readings were stored under that.

**Cause.** A time that could be parsed was taken with no look at the other cells or rows.

**Fix.** A date that contradicts the time stops the file (`beside.go`).

**Test.** `TestAColumnThatContradictsTheTimeStopsTheFile`.

**Cost.** A `date` column that has nothing to do with the time needs `--column date=none`.
