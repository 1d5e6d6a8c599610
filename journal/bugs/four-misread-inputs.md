# Four inputs were misread

**Found by** the tester of the clients, a model.

## How it showed

- `--encoding` turned bytes that it lacks into U+FFFD, which could merge ids in line protocol.
- A `WATTSHED_METER` or `meter:` that was meant for `query` named the rows of a CSV file.
- `query --from 0` meant now, and printed an empty table.
- A subquery with a step of under 1 ms dropped the connection.

## Cause

Decoders replace bad bytes and report nothing. Settings are shared by flag name. `0` is a valid duration. Prometheus's engine divides by the step in milliseconds.

## Fix

Such a line is refused. `write` takes `--meter` only from the command line. A bare `0` is no time. Such a step gets a 400.

## Tests

`TestBytesThatTheEncodingLacksMergeNoIds`, `TestAMeterThatWasSetForOtherCommandsNamesNoRows` and `TestABareZeroIsNotTakenForNow` in `cmd/wattshed`, and `TestASubqueryStepOfUnderAMillisecondIsRefused` in `internal/server/promql`. All fail without the fix.

## Cost

A script that gave `write` its meter in the environment must give the flag.
