# A delete was refused after an upgrade with a stop

**Found by** a tester of the fixes to clocks, a model. **It is fixed for stops of up to 40 s.**

**How it showed.** All nodes of `c330190e` stopped for 15 s, and started on this program. A delete up to the present then got a 409, though no clock had jumped.

**Cause.** That release leaves no note by which control can time a stop, so the range of the true time did not cover it. The same went for a stop in the hour before a rolling upgrade.

**Fix.** After a stop below cluster format 4, a delete may wait 30 s longer for its end to pass. That is right whether the time was a stop or a step of the clocks.

**Test.** `TestADeleteMayOutwaitAShortStopForAnUpgrade`, which fails without the fix. The script that showed the bug holds. So do variants with a stop of 36 s, and with clocks that are 25 s fast.

**Cost.** Such a delete takes up to 44 s, until `accept-clocks`.

**A failed attempt.** The first fix believed a stop of up to half the late window, as `c330190e` does. The tester of the core then upgraded with clocks that were 5 minutes fast, and a delete refused the readings of those minutes for good.

**What is left.** After a longer stop the delete is refused: `test/known/long/delete-is-refused-after-an-upgrade-with-a-long-stop.py`. Disks and clocks are the same after a stop of 5 minutes as after a step of 5 minutes.
A delete that ends earlier leaves readings in the first case, and one that returns sooner refuses readings in the second. Waiting it out would outlast proxies and callers.
