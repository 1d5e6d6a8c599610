# Rows of other units or directions shared a field

**Found by** the tester of earlier fixes' siblings and the tester of the clients, both models.

**How it showed.** Wh and kWh, import and export, and `kWh-` were all stored as the field, with exit status 0. So were volts and degrees under German names.

**Cause.** Units were checked under three names, beside one value, within one file, and not after a `#`. A column with its field's name was trusted. Names lost every dash. Quantities were known only by English words.

**Fix.** Any column whose name or first cell speaks of units is checked, across the files of a command. Directions and channels are checked beside any values. A minus sign counts in a name. Beside a column of values with another name, rows that run side by side in time with values far apart count as two quantities, whatever they are called (`division.go`). Quantities with unknown names, like values and different times still pass.

**Test.** `TestOtherUnitsAndQuantitiesNeverShareAField`.

**Cost.** A file in which one meter has several registers or phases needs `--column field=none` if they are one quantity. Channels are judged in the first 200,000 rows.
