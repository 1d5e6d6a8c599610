# An end date became a label

**Found by** the tester of troubles reported in public, a model.

**How it showed.** The column `dbt_valid_to` was imported as a label.

**Cause.** Only the names of columns were judged, and not their values.

**Fix.** `labels import` judges the values too (`label_values.go`). `POST /v1/labels` refuses more names, but does not judge dates.

**Test.** `TestALabelIsNeitherAMarkNorPartOfItsRowsTime`.

**Cost.** A label that holds a date after its row's `from` may need "info" in its name.
