# A correction of one cold day never ended

**Found by** the tester of edits, a model.

**How it showed.** With a cold store 100 ms away, a replace of one day said "0 committed" for ever, and put two copies of its month into the bucket in each round.

**Cause.** The leader first divides the month into days. That used up the import's turn, and the merge, which comes next, joined the days again.

**Fix.** No merge touches a window that was divided for the piece under way. Giving the division a time, as an import has, would only have raised the limit from 10 s to the grace period.

**Test.** `TestACorrectionEndsThoughDividingItsWindowTakesAWholeTurn`.

**Cost.** None. The sweep removes the spare copies.
