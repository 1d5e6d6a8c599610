# A last attempt hid why control refused

**Found by** a fresh seed of the simulator.

**How it showed.** Control refused a new field, and named the cure. The caller got only "did not answer within 0s".

**Cause.** A call is repeated until its time is up, and returned its last failure. That attempt could begin with no time left for an answer.

**Fix.** A short attempt that the deadline ends does not replace an earlier failure.

**Test.** `TestALastAttemptWithNoTimeHidesNoRefusal`, seen failing without the fix.

**Cost.** None.

**Also.** The refusal itself was right. The simulated operator had recovered control without a lost store, and had not retired that store as the manual says. It now does.
