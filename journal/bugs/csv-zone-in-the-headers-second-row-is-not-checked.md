# A zone in a header's second row was not checked

**Found by** the tester of the clients, a model.

**How it showed.** `UTC` stood under `time`, as loggers write units. Under another `--tz` the rows were stored hours off.

**Cause.** Only the first row was taken for the heading of the times.

**Fix.** All rows of the header are. Comments and titles are not, since they often say when the file was made.

**Test.** `TestAZoneInAHeadersSecondRowIsChecked`.
