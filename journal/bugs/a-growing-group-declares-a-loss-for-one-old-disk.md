# A growing group declared a loss for one old disk

**Found by** the fixer of recoveries, a model, in a trial with one old disk.

**How it showed.** A group had two voters and a learner when one voter was exposed as an old disk. Control rebuilt it from the other, and declared a loss until the copies had been salvaged.

**Cause.** Control counted three members, and so wanted two whole copies.

**Fix.** One of two voters has every committed entry, and no promotion is committed before it has logged that. So its copy is enough if it has run on, and every further member runs as its learner.

**Test.** `TestOneOfTwoVotersThatRanOnBesideALearnerNeedsNoOtherCopy`, which fails without the fix. The trial's seed had moved on, and no longer showed the bug.
The case "a learner, and one old disk" of an older test had required that loss. Its voter has now logged the promotion, so the loss is still needed there.

**Cost.** None.
