# A delete is refused after an upgrade with a stop

**Found by** a tester of the fixes to clocks, a model. It is open.

**How it shows.** All nodes of `c330190e` stop for 15 s, and start on this program. A delete up to the present then gets a 409, though no clock has jumped.

**Cause.** That release leaves no note by which control can time the stop, so `endOfDelete` doubts the present.

**Test.** `test/known/long/delete-is-refused-after-an-upgrade-with-a-stop.py`, which is expected to fail.
