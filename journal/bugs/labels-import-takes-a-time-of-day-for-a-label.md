# A time of day became a label

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** The column `time` was imported as a label.

**Cause.** Only the names of columns were judged, and not their values.

**Fix.** `labels import` refuses a label that seems to be the time of day of its row (`label_values.go`).

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime`.

**Cost.** None.
