# A register that alternated covered its time twice

**Found by** the tester with a record of clients' requests, a model.

**How it showed.** A register went to another level, back, and there again. One meter's `meters` was over 1, and its energy too high.

**Cause.** Each reading rose from the one before the last, so two rises in a row shared a step.

**Fix.** The later gives up that step, and what the earlier counted for it. Its row says `estimated`. Halving every such rise was rejected: it would lose true energy between readings of one fixed garbage value.

**Test.** The flipping registers of `TestAdjacentRangesAddUpToWhatARegisterTrulyCounted`, and cases of `TestARegistersFalseReadingsAddNothing`.

**Cost.** A cold row for every two such readings.
