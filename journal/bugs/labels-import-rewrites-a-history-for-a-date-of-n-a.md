# A date of `#N/A` replaced a history of labels

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** One row with that `from` replaced a meter's whole history.

**Cause.** Any missing mark in `from` meant always.

**Fix.** A spreadsheet's error there is refused.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime`.

**Cost.** None.
