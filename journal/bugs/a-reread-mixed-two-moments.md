# A consumer of the feed lost or doubled readings after a delete and a replace

**Found by** the tester of the clients, a model.

**How it showed.** Thirty readings were erased and loaded again, and went cold before the consumer got there. `Follow` ended with 20 of them, or with 60, and no error.

**Cause.** A delete's range was read afresh, which shows the present and not the consumer's position. By then that was summaries. Those that reached past the range were left out, and the others were joined by their own points from a later batch.

**Fix.** A delete's range says `erased`, and is only dropped. All that is stored there later comes by the feed. `Follow` streams the rows before it learns the ranges, so it asks again for the batch's own rows in them.

Dropping without a read needs exact ranges, which showed five more cases.

- Each group posts a delete's whole span at its own time, so the router cuts it to that group's partitions.
- The folded timeline is not exact, so its old time is still read afresh.
- So is time that a backdated scheme has dealt out since the position. My first fix missed that, and a consumer kept erased readings in 2 of some 500 seeds of a seeded check. `TestAConsumerHearsOfADeleteWhoseTimeHasPassedToOtherGroups` fails without it.
- A cold bucket that a failed delete has cut stays whole, so it is read afresh.
- So is a unit of a coarse `precision` that the delete has only a part of. If that has gone cold, the old fault remains for its bucket, so the manual asks for the default precision.

**Test.** `TestAConsumerGetsReplacedReadingsOnceThoughTheyHaveGoneCold` runs the real `Follow` and the HTTP handlers against a simulated cluster. `TestAGroupTellsOnlyOfItsOwnPartOfADelete` and `TestAnErasedRangeHasNothingThatMayRemain` have the further cases, but for the folded timeline.

`TestEveryConsumerEndsWithWhatAReadGives` draws writes, edits, moves, kills, page sizes and answers that break off, for consumers of prefixes and lists. It failed on each of 3 seeds before these fixes, and passed 2,040 after them, on two builds.
It does not shrink the limits on notices, nor fold the timeline.

**Cost.** One more request for each 1,000 erased meters, in a batch that also has rows of an edit. A program that ignores `erased` works as before, with the old fault.
