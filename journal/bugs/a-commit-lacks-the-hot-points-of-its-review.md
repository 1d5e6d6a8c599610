# A commit lacks the hot points of its review

**Found by** a model that ran new seeds of the simulator: 12061000099, at `a7363dd5`.

**It showed** as a replace of a whole bucket, of which two lines were stored and two were a `conflict`. Two groups shared the bucket. It went cold between two requests, and a leader changed. The answer was true, and nothing was lost.

**Cause.** The review and the commit each looked for the piece's hot points in the annexes. With a hot retention of 3 s, the annex went in between. So one group gave no veto, and then refused its part.

**Fix.** A commit takes the points that its review found.

**Test.** `TestACommitHasTheHotPointsThatItsReviewHad` failed on 10 of 10 seeds, and now passes them. So does the trial's seed, with only this change.

**Cost.** A reviewed piece keeps the timestamps of those points in memory until it ends.

**What remains.** If the annex has gone before the review, [the rest of the bucket is refused](an-import-is-in-conflict-with-its-own-hot-rows.md). The editors' checker does not excuse that, so a rare seed may fail with such a `conflict`.
