# Rows in Wh and kWh shared a field

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** Both were stored as the field, with exit status 0.

**Cause.** Units were checked only under three names, beside one value, and within one file.

**Fix.** Any column whose name or first cell speaks of units is checked, across the files of a command.

**Test.** `TestOtherUnitsAndQuantitiesNeverShareAField`.

**Cost.** None.
