# Rows of export were stored as consumption

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** Import and export, and `kWh-`, were all stored as the field, with exit status 0.

**Cause.** A column with its field's name was trusted, and names lost every dash.

**Fix.** Directions and channels are checked beside any values. A minus sign counts in a name.

**Test.** `TestOtherUnitsAndQuantitiesNeverShareAField`.

**Cost.** A file in which one meter has several registers or phases needs `--column field=none` if they are one quantity. Channels are judged in the first 200,000 rows.
