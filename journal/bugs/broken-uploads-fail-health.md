# One sender that broke off its uploads made health failing

**Found by** the fixer of replication, in a fault run, a model.

## How it showed

Health was `failing`, with `writes_refused`, for a quarter of a run in which the only 503s were for the load's own cut bodies.

## Cause

A body that broke off was counted among the requests that the router had shed.

## Fix

It gets the same answer, and is not counted.

## Tests

`TestABodyThatBreaksOffIsRetryableAndNoFaultOfTheRouter` in `internal/server/intake` fails without the fix.

## Cost

Uploads that stall no longer show in health. They still count as 503s in the metrics.
