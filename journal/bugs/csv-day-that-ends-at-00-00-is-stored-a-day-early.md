# A day's last reading was stored a day early

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** A day's rows ended with `00:00` under that day's date, and that row was stored at its start.

**Cause.** A time that could be parsed was taken with no look at the other cells or rows.

**Fix.** A series in order that passes midnight under one date stops the file (`dayend.go`).

**Test.** `TestRowsThatPassMidnightUnderOneDateStopTheFile`.

**Cost.** Two comparisons of ids for each row, not timed.
