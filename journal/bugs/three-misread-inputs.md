# Three inputs were misread

**Found by** the tester of the clients, a model.

## How it showed

- `--encoding` turned bytes that it lacks into U+FFFD, which could merge ids in line protocol.
- `query --from 0` meant now, and printed an empty table.
- A subquery with a step of under 1 ms dropped the connection.

## Cause

Decoders replace bad bytes and report nothing. `0` is a valid duration. Prometheus's engine divides by the step in milliseconds.

## Fix

Such a line is refused. A bare `0` is no time. Such a step gets a 400.

## Tests

`TestBytesThatTheEncodingLacksMergeNoIds` and `TestABareZeroIsNotTakenForNow` in `cmd/wattshed`, and `TestASubqueryStepOfUnderAMillisecondIsRefused` in `internal/server/promql`. All fail without the fix.

## Cost

A script that gave `query` a bare `0` for now must say `now`.

## Tried or considered first

A `WATTSHED_METER` that is meant for `query` also names the rows of a CSV file with no column of ids. `write` was made to refuse it, and that was undone: the manual offers every flag in the environment, so imports that followed it broke.
