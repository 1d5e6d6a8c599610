# A replaced or expired token went on working

**Found by** the tester of the way in, a model.

## How it showed

After `admin.token` was replaced, the old one wrote for minutes on a kept connection. A token that expired while all nodes were stopped worked again once they started.

## Cause

The loop kept its verdict for as long as the view's revision stood, and a new `tokens.json` does not change that. Only control looked at expiry, and by cluster time, which lags for an hour after a stop.

## Fix

The loop keeps no verdict, and checks the token of every write.

Each node compares the expiry with its own clock. Once that is past, it asks control. If control's clocks have been past it too for some seconds, the answer is 401. If they are not, the node's clock is fast, and the token works. If control is away, or its clocks have only just moved, the answer is 503, which collectors retry. So a node that is cut off no longer honours an expired token either.

## Tests

`TestAReplacedAdminTokenStopsWritingOnAKeptConnection` and `TestATokenExpiresThoughControlWasAway` in `internal/server/daemon` fail without the fix. `TestNoSingleClockEndsAToken` has the table of clocks.

## Cost

One SHA-256 and a search of the tokens for each write. On a node whose clock is wrongly past a token's expiry, each request with it waits for control, and gets a 503 while control is away.

## Tried or considered first

Letting control remove tokens by the time that it follows after 8 s would let a short jump of its clocks end them for good.
