# A test of `step` that did not reach the scan found nothing

**Found by** the tester of clients, and the one who billed a month. Both are models.

**How it showed.** `step = '1 day'` outside a window or a shared `WITH`, or in a `FILTER`, gave 0 or NULL with no error.

**Cause.** The guard looked only at the scan's own clauses and joins.

**Fix.** A scan that passes up a step which no filter chose looks at every query around it. If any uses a column of intervals other than to show it, the statement is refused. Following the one column through subqueries would be more exact, but the planner has half rewritten those by then.

A range that had wholly expired also counted as empty with no warning, if it had no start. It now gets that warning.

**Test.** `TestTheRowsOfEnergyDoNotDependOnHowAQueryIsWritten`.

**Cost.** A statement that reads the default step, and tests some other interval, must name its step.
