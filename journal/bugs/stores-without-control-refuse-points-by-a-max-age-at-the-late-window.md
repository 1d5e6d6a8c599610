# Stores without control refuse points by an age limit at the late window

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** The stores are cut off from control, and `--max-age` rises from 15m to 2d. The router knows that, but points that are two hours old get a 422.

**Cause.** [The earlier fix](a-router-without-control-goes-by-old-settings.md) doubts the limit only on the path of late points. `machine.postsBelowFloor` keeps points from that path by the old settings.

**Tried.** Having it also ask `Agent.Overdue` made the script hold, and a simulated case too. That was left out, since it can shift the seeds of the random trials, and there was no time to run them all again.

**Test.** `test/known/stores-without-control-refuse-points-by-a-max-age-at-the-late-window.py`, which is expected to fail.
