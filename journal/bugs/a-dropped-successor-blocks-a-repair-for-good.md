# A dropped successor blocked a repair for good

**Found by** the simulator with small thresholds, in seed 1000000040 at `69cdc8cb`.

**How it showed.** One of a group's stores was dead. Another came back just as it was being replaced, and was kept. The dead one was then never replaced, though a fourth store was free.

**Cause.** The kept member waited for the dead one's pledge, and no leaver is forgotten during such a wait. So its dropped successor stayed listed, and that store could not join again in the dead one's place.

**Fix.** A leaver that never could fence can vouch for nobody, so it is forgotten at once.

**Test.** `TestALeaverThatCanVouchForNobodyIsForgottenWhileAMemberWaits`, seen failing under the old rule. The seed passes with the fix alone.

**Cost.** None.
