# A test of `step` that did not reach the scan found nothing

**Found by** the tester of clients, and the one who billed a month. Both are models.

**How it showed.** `step = '1 day'` outside a window or a shared `WITH`, or in a `FILTER`, gave 0 or NULL with no error.

**Cause.** The guard looked only at the scan's own clauses and joins.

**Fix.** A scan that passes up a step which no filter chose follows that column through the statement. If it is compared anywhere, the statement is refused. The first attempt took any column of intervals for the step, and refused a join with a table that had one.

A range that had wholly expired also counted as empty with no warning, if it had no start. It now gets that warning.

**Test.** `TestTheRowsOfEnergyDoNotDependOnHowAQueryIsWritten`.

**Cost.** A query that compares the default step must name it.

## A step beside another column

A reviewer, also a model, then got an empty answer from `time + step = time + '1 day'` over a materialized `WITH`. The search followed only what was made of the step alone, so that a mean power, `value / extract(epoch FROM step)`, could be compared. Any second column hid the step.

It now follows whatever is made of the step, and lets through only a number that is also made of a figure. `INTERSECT` and `EXCEPT` count as comparisons.

The opposite mistake was there too. With `step = '1 day'` written, a second test such as `time + step <= now()` was refused in the same `WHERE`, and told to write what it had. Once a filter has chosen the step, any test of it is sound.

The refusals are now in `TestAStepThatNoFilterChoseCannotBeTested`, where seven queries fail without this.
