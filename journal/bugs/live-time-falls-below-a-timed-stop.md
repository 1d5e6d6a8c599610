# The live time fell below a stop that a machine had timed

**Found by** the tester of the core, a model.

**How it showed.** Cluster time lagged after a stop of all nodes, and control's clocks then stepped back by less than that lag. An hour later live points got a 503, and a delete up to the present left the meter's last readings.

**Cause.** The live time followed steady clocks back as far as cluster time, though a monotonic clock had proved a later time.

**Fix.** It follows clocks to before the start of the range only by drift.

**Test.** `TestTheLiveTimeGivesUpNoPartOfATimedStop`, which fails without the fix. Both of the tester's scripts hold.

**Cost.** Status shows `clock` until such clocks are mended or accepted.
