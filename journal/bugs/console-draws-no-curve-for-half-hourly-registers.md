# The console drew no curve for half-hourly registers

**Found by** the tester who checks a record of requests, a model.

**How it showed.** With registers that are read on the hour and the half hour, a feeder's load of 20 was drawn as 4, or not at all.

**Cause.** The console chose its hold by steps of an hour. A rise counts in a step that contains it, so every hold seemed enough. The curve's shorter steps contain no such rise.

**Fix.** It reads steps of 15 minutes, and adds them up by the hour.

**Test.** `TestSlowMetersCountInFullInALoadCurve`, "on the hour".
