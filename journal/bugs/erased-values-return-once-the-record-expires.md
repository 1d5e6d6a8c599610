# Erased values returned once their delete's record had expired

**Found by** the tester of the core, a model.

## How it showed

A delete outlived the cold retention in a cluster whose first groups had no other points of that age. The retention was lengthened, and a plain import of the old file stored 8 of 10 erased points again.

## Cause

The groups of the backdated scheme lack the erasures that came before it, so only the delete's record keeps an import out of that time. Control dropped the record as expired. But a group that never had older points expires nothing, so that a longer retention can open its time again.

## Fix

From cluster format 6, the record of edits keeps where the time of its dropped deletes ends. Backdated time below that stays expired, and an import's points there are `too_old`.

## Considered first

- Having a group with an old erasure expire its time. That misses a backdated scheme that was dealt between the delete and its expiry.
- Keeping the record until all groups have expired its time. A group with no points never would, and the record would fill.

## Test

`TestErasedTimeStaysClosedOnceItsDeleteHasExpired` in `internal/sim/trial`.

## Cost

That time is closed for all meters, as expired time is in a cluster that had points then. Records that were dropped under an earlier format have left no such bound.
