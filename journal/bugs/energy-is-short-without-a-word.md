# Energy was short without a word

**Found by** the testers of edits and of public reports, each a model.

**How it showed.** The row after an estimated bucket had 2.2 kWh for 3, unmarked. A CSV gave no sign of unplaced energy.

**Cause.** Only the rows that a guessed reading reached were marked, though the true one may lie anywhere in its bucket. Tables had no warning for what is unplaced.

**Fix.** Every row that the true reading may reach is marked. CSV and Parquet have a warning with the amount, or one that says that there may be some if their headers must go first.

**Test.** `TestEveryRowThatAGuessedReadingMayReachIsAnEstimate` and `TestATableOfEnergyWarnsOfWhatIsUnplaced`, seen failing without the fix.

**Cost.** There can be one more row, of 0, beside estimated time.
