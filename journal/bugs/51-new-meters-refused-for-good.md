# An honest new meter was refused for good

**Found by** the review of the documents against the brief, a model.

## How it showed

Once a store had as many meters as its memory allows, every new one was `invalid`, and stock clients dropped its readings. So one sender of invented ids cost others their points.

## Cause

The refusal was made final on purpose, since Telegraf resends a refused batch whole, and holds up all its meters meanwhile.

## Fix

The refusal is now `unavailable`. It becomes final only once the point is a quarter of the late window old.

To keep honest collectors from waiting, new meters still trickle in, at a pace that would take 5% of the memory in two late windows, up to 55% in all. A leader cannot see senders, but a segment of a call holds one request's points, or those of small ones. The fewer of its meters are new, the more of the trickle's burst it may use. So bulk invention gets only what others leave.

## Tests

`TestInventedIdsEndNoStoreAndCostKnownMetersNothing` in `test/scenarios` now wants every refusal to be retryable, and an honest new meter to be stored in the flood. It fails without the fix. `TestAFewNewMetersGetInBesideAFloodOfThem` in `internal/role/store` covers the pace, and `TestAPointThatFindsNoRoomIsRetryableUntilItWouldHoldUpOthers` the end of the retries. `test/known/new-meter-with-no-room-is-refused-for-good.py` shows what is left.

## Cost

A cluster that is truly too small delays a Telegraf whose batch has a meter that finds no room, by up to a quarter of the late window and its own pause. That meter's point is still dropped in the end, so this part of the promise is not kept. A sender that invents ids a few at a time competes with honest ones for the trickle.

## Tried or considered first

`overloaded` would have made the Go Writer keep its turn, and so hold up its known meters.

The first version never refused for good. The tester of this fix showed that Telegraf then repeats a batch with invented ids until it is too old, and with it every known meter's points behind it.
