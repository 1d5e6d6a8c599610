# Guessed readings were listed as breaks, and left rows unmarked

**Found by** the tester of answers, a model.

**How it showed.** Over time that went cold with no kind, one reset was listed as three breaks with readings that never were, and a small fall was not listed. The hour after that time had 3.73 for 4, unmarked.

**Cause.** A list did not tell a guessed reading from a real one. A guess marked only the rows that got its energy, and none if that was unplaced.

**Fix.** A break that rests on a guess marks as before, but is neither counted nor listed, and a list over guessed time warns. A guess marks its own bucket, and all that its steps could reach. Guessed intervals mark their rows. A bucket's only reading is exact if it lies on the edge.

**Test.** `TestTimeThatWentColdWithNoKindListsNoInventedBreak`, `TestALoneReadingOnItsBucketsEdgeNeedsNoKind` and `TestAnyCutOfARangeInEitherTierAddsUpToTheWholeOrIsMarked`.

**Cost.** More rows of such time are marked. A fall that a bucket hides wholly still does not mark the 96 readings around it, whose energy is what the register shows.
