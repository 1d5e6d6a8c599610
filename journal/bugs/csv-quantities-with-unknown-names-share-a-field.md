# Quantities with unknown names shared a field

**Found by** the reader of the journal, a model.

**How it showed.** Volts and degrees under German names were stored as one field.

**Cause.** Quantities were known only by English words.

**Fix.** Beside a column of values with another name, rows that run side by side in time with values far apart count as two quantities (`division.go`). Like values took [another fix](csv-quantities-with-like-values-land-in-one-field.md).

**Test.** `TestOtherUnitsAndQuantitiesNeverShareAField`.

**Cost.** None.
