# A replayed backlog vouched for slow clocks

**Found by** a tester of the fixes to clocks, a model. It was a gap in [an earlier fix](slow-clocks-were-believed-without-a-bound.md).

**How it showed.** All machines came back with slow clocks. One meter sent at once, and the others' collector replayed its buffer an hour later. From then on every live point was refused for good.

**Cause.** One judgement, an hour after a router's first point, ended its doubt. A replay passes through the slow clocks' present, where all its meters are timely and none is ahead.

**First fix.** The meters had to pass each judgement for a whole hour. That left a loss: while half of a router's meters had sent only old points, the others' live points were `future`.

**Fix.** The sample of meters is gone. After a stop that no machine timed, no point is `future` until `accept-clocks`. A bound on that doubt, such as a quarter of `--max-age`, would be another guess: clocks that resume where they stopped are slow by the whole outage.

**Tests.** `TestAfterAnUntimedStopNoPointIsFromTheFutureUntilTheClocksAreAccepted`, and `test/fixed/slow-clocks-after-a-reboot-refuse-live-points-beside-a-backlog.py`.

**Cost.** Until the operator's word, one fast meter holds up a collector that resends whole batches. Status says so.
