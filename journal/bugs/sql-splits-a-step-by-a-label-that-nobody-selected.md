# SQL split a month by a label that nobody selected

**Found by** the tester of clients, and those who followed leads and suspicions. All are models.

**How it showed.** `UPDATE … FROM energy` billed 72 kWh for 744, for a meter that changed its feeder in the month. So did a `WITH` of `*` that was used twice, and a `LIKE` on a label.

**Cause.** Each label that PostgreSQL fetched counted as selected. It fetches whole rows to check them again, and all outputs of a shared `WITH`.

**Fix.** Each label is unused, selected or unclear. A whole row that the user did not write selects none. For a shared `WITH`, the wrapper looks at what its readers use. A label that is only tested, or is in a whole row, is unclear: it is fetched, and the scan fails if it does split a step. A warning would have let the `UPDATE` through. Rows that are only added up need no check.

The first attempt took any label that the scan passed up for selected, unless `*` had asked for it. The tester of that fix billed a part of a step through `IN (SELECT …)`, had sound reports refused, and got a label read as NULL. The wrapper now follows the label through the statement. It is selected if it reaches the result or an aggregate, sets rows apart, or pairs them with another table's.

A reviewer still got a part through `IN (SELECT …)`, where the planner made one scan for each id, and where a second scan of `energy` selected the label. An unclear label now gives no such lookups, and a scan is known by its name and the columns that it reads. Two scans that agree in both still count as one.

**Test.** `TestTheRowsOfEnergyDoNotDependOnHowAQueryIsWritten`.

**Cost.** A few queries that ran before fail once a meter's label changes within a step, and the error says what to write. Single rows whose label is only tested by a join are found by one scan of all meters.
