# A day's end was missed if the first meter lacked it

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** A day that ends at 00:00 was stored early if the first meter lacked that row.

**Cause.** One series was followed.

**Fix.** Up to 256 are, by hash.

**Test.** `TestRowsThatPassMidnightUnderOneDateStopTheFile` fails without it.

**Cost.** A hash of each row's id, not timed.
