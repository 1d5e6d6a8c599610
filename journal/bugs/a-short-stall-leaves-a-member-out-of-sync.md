# A power cut just after a short stall needed an operator

**Found by** the tester of what the journal admits, a model.

**How it showed.** A store stalled for 0.4 s. A second later a power cut killed another. The two sound stores waited for proof.

**Cause.** A member that fell late once stayed out of the record for 2 s after it had caught up.

**Fix.** The first time, it is back after 0.3 s. The long penalty is for one that falls late again within 2 s.

**Test.** `TestAPowerCutASecondAfterAShortStallNeedsNoOperator`, which fails without the fix.

**Cost.** A member that is often late holds writes up once more before it stays out.

**What is left.** A power cut while the member is really out still waits. The survivor that was in sync may be on an old disk, and only the dead store would know.
