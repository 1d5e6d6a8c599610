# A row that had lost a middle cell was stored shifted

**Found by** the reader of the journal, a model.

**How it showed.** Among short rows, such a row had its values stored under other fields.

**Cause.** Short rows were filled up with no look at their values.

**Fix.** A short row is refused if its last value is far from its column's and near a later one's. Columns with like values took [another fix](short-csv-row-among-like-values-is-stored-shifted.md).

**Test.** `TestARowThatLostAMiddleCellIsRefusedAmongShortOnes`.

**Cost.** A sound short row with an outlier may need `--short-rows`.
