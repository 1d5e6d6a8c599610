# Reads hung on a paused router, and writes kept to cut-off ones

**Found by** the tester of the clients, a model.

## How it showed

A read never left a paused router if the other was 200 ms away, or had failed a moment before. It also hung if its router stopped in mid-answer, or was the only one. An earlier run on real machines had shown writes that spent their 30 s on one cut-off router after another.

## Cause

A silent router was given up only if another, not marked as failed, answered within 150 ms, and only before the answer began. A 503 did not mark a router, and concurrent calls shared one turn, so a call could meet the same routers again.

## Fix

- Routers that have failed are witnesses too, and from the second check on a slower answer counts.
- The watch lasts through the body. After 10 s with no byte, a router that also ignores `/ready` for 10 s is given up, with or without a witness.
- No wait of a read outlasts its `timeout` by more than 5 s, which covers a balancer that answers `/ready` from another router.
- Each call remembers the routers that have failed it. One that is slow to refuse and is not ready is marked, and others are checked meanwhile.

## Tests

`TestAReadLeavesAPausedRouter`, `TestAnAnswerThatStopsEndsUnlessItsRouterStillWorksOnIt` and `TestWritesFindTheHealthyRoutersAmongManyThatAreCutOff` in `client`. All fail without the fix.

## Cost

A read now fails if its router is paused or cut off for over about 20 s, where it might have gone on afterwards.
