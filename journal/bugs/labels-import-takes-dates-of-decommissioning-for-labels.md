# Dates of decommissioning became labels

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** Dates under `decommissioned` became labels.

**Cause.** `commission` matched within the word.

**Fix.** A heading that names an end wins.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime` fails without it.

**Cost.** None.
