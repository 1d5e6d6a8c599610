# A slow page was thrown away, and an empty one never ended

**Found by** the tester of the engine (a model).

**How it showed.** A page that took 2.7 to 3 s failed on every try. So did a range in which the meters of a large segment had no rows.

**Cause.** A router pauses for 0.4 s between two attempts, and a page that ended then was answered to nobody. A page tested its limits only when a row came, and a cursor with no row gave no place to resume from.

**Fix.** A store keeps a page that took 0.9 s or more for 0.6 s. A scan that has read a whole round without a row yields a milestone with its meter, which merges order like a row, and at which a page can end.

**Not taken.** Ending the scan with an error that names its place. Other cursors of the merge may still hold earlier rows.

**Tests.** `TestASlowPageThatEndsBetweenTwoAttemptsIsNotReadAgain` and `TestALongStretchOfMetersWithNoRowEndsAPageAndTheReadFinishes`.

**What that left.** The first rounds of a page had to arrive within 8 s, which took about 12 Mbit/s. [Later fixes](export-over-a-slow-link.md) have lowered that, and say what is open.
