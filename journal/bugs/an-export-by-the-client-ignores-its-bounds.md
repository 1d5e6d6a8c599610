# An export by the Go client ignored `Start` and `End`

**Found by** the tester of clients, a model.

**How it showed.** `ExportTo` with bounds around ten meters exported a hundred, and reported success.

**Cause.** It refused a list of the fields that it does not send, and the two newer ones were not on that list.

**Fix.** It lists the fields that it does send, and refuses a query that has any other.

**Test.** `TestAnExportSendsEachFieldOfItsQueryOrRefusesIt`, which walks the fields of `Query`.

**Cost.** A program that gave `Start`, `End` or `Hold` now gets an error.
