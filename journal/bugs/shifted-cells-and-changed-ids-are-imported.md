# Shifted cells, changed ids and times in 1970 were imported

**Found by** several testers, all models.

**How it showed.** Among short rows, one that had lost a middle cell was stored shifted. Wattshed's own CSV came back without the spaces and apostrophes of its ids. `1.2345678E7` and `#REF!` became meters. With no cold store, seconds were stored as nanoseconds.

**Cause.** Short rows were filled up with no look at their values. Every cell was trimmed. The patterns of changed ids were too narrow. Only the retention bounded a time.

**Fix.** A short row is refused if its last value is far from its column's and near a later one's. Where the columns' values are alike nothing can show the loss, and the row is still stored shifted. A row spelt as Wattshed exports it keeps its id, or is refused for a quote. An import refuses lines in 1970.

**Test.** `TestARowThatLostAMiddleCellIsRefusedAmongShortOnes`, `TestIDsAreNeverChangedInSilence` and `TestAnImportRefusesSecondsThatPassForNanoseconds`.

**Cost.** A sound short row with an outlier may need `--short-rows`.
