# CSV times were stored hours or a day off

**Found by** the tester of earlier fixes' siblings and the tester of the clients, both models.

**How it showed.** A day that ended at `00:00` had its last reading a day early. A filler date in the time beat the date column. A column of AM and PM was ignored, and so were clock times beside dates with a midnight. Rows stamped at their periods' ends had one value an hour late in autumn.

**Cause.** A time that could be parsed was taken with no look at the other cells or rows.

**Fix.** A date, half of the day or offset that contradicts the time stops the file (`beside.go`). So does a series in order that passes midnight under one date (`dayend.go`). The end of the repeated hour is refused where the rows go back into that hour. Refusing it after every unclear hour was tried first, and cost rows that are read rightly.

**Test.** `TestRowsThatPassMidnightUnderOneDateStopTheFile`, `TestAColumnThatContradictsTheTimeStopsTheFile` and `TestTheEndOfTheRepeatedHourIsInDoubtWithIt`.

**Cost.** Two comparisons of ids for each row, not timed. Only the first series, and those whose rows are adjacent, are followed past midnight. A `date` column that has nothing to do with the time needs `--column date=none`.
