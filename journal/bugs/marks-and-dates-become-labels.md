# Marks and dates became labels

**Found by** the tester of troubles reported in public and the tester of earlier fixes' siblings, both models.

**How it showed.** `NULL` became a feeder, and `dbt_valid_to` and `time` became labels. A `from` of `#N/A` replaced a whole history.

**Cause.** Only the names of columns were judged, and any missing mark in `from` meant always.

**Fix.** `labels import` judges the values too (`label_values.go`). `NA` and `none` stay text, since they name regions and tariffs. `POST /v1/labels` refuses more names, and reads marks alike (`internal/data/marks`). It does not judge dates.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime` and `TestAMarkIsNoValueOfALabel`.

**Cost.** A label that holds a date after its row's `from` may need "info" in its name.
