# A cluster's first write spent its time waiting for control

**Found by** `TestSecondsOfWrongTimeOnMostOfControlCostNothing`, twice, on a busy machine.

**How it showed.** The cluster's very first write came as most of control was killed. It was stored, but got a 503, since its group had only 209 or 650 ms to answer.

**Cause.** That write names the first measurement. It waited 2.4 of its 3.5 s for control, and only then asked the stores, which takes three rounds. The clocks had no part in it.

**Fix.** The stores are asked after 1 s. If they cannot name it, control gets the rest of its time.

**Test.** `TestTheFirstWriteLeavesMostOfItsTimeToTheGroupsAsControlDies`, which fails without the fix. The first test did not fail again in 40 runs on busy cores before the fix, so the cause is read from its logs.

**Cost.** None.
