# `NULL` became a feeder

**Found by** the tester of troubles reported in public, a model.

**How it showed.** A table of labels had `NULL` for meters with no feeder, and they got one of that name.

**Cause.** Only the names of columns were judged, and not their values.

**Fix.** `labels import` and `POST /v1/labels` read marks alike (`internal/data/marks`). `NA` and `none` stay text, since they name regions and tariffs.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime` and `TestAMarkIsNoValueOfALabel`.

**Cost.** None.
