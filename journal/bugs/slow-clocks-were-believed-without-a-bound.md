# Slow clocks were believed without a bound

**Found by** a review of the promises, a model.

**How it showed.** The manual lets clocks that are slow by under half the late window pass for drift. In the keeper's rig, clocks that lost 1.5 s at a time were followed any distance. While cluster time lagged, so was one step back of up to that lag. Live points were then `future`.

**Cause.** Once the live time had fallen, nothing remembered where it had been.

**Fix.** The clock keeps the range in which the true time may lie. While the clocks are half the late window short of its end, no point is `future`, and status says so. The same range limits steps ahead, a delete's present and the horizon, in place of two separate sums.

**Test.** `TestTheRulesHoldWhateverAllClocksDo` draws drift, steps, stops, restarts and elections. It found three flaws in drafts of the fix, in each of which an election or a restart took time off the range.

**Cost.** If all machines boot with fast clocks that are then mended, status shows `clock` until `accept-clocks`. It used to end after an hour.

**What was left.** If all machines come back slow from a power cut, [no node's clock has ever shown the true time](slow-clocks-after-a-power-cut-refuse-live-points.md).
