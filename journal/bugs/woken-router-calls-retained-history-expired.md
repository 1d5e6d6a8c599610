# A router that woke from a pause called retained history expired

**Found by** the tester of the core, a model.

## How it showed

A router was paused while the cold retention was lengthened and older history was imported. Its first answers for that time were `complete` and empty, with a false `retained_from`.

## Cause

A read cut its range at the retention of the router's own view. Nothing confirmed that view for a range below the horizon, and no group was asked about the time that was cut off.

## Fix

A range that reaches below the retention needs a view that control published within a pulse and a second. With an older one the router asks control, or else most stores of one group, and fails the read if neither answers.

## Considered first

- Confirming at each such read. A read with no `from` is one, so most would have paid for a call to control.
- Going by when the router last heard from control. A process that wakes may first get a view that has waited in its socket.

## Test

`TestARouterThatHasMissedALongerRetentionCallsNothingExpired` in `internal/sim/trial`.

## Cost

Nothing while control is heard. Otherwise each read that reaches into expired time asks the stores of one group for their views, and a router that reaches stores only by a detour answers it with a 503. Stores that are cut off from control together with the router can still confirm the old retention.
