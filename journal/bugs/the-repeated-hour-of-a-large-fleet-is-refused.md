# A large fleet's repeated hour was refused

**Found by** the tester of a utility's work from end to end, a model.

**How it showed.** The repeated hour of 70,000 meters with three fields was refused, though that is under the stated limit.

**Cause.** The rows that end the hour counted against the look ahead.

**Fix.** They no longer do. Rows beyond the usual look ahead wait in a temporary file, and a meter's are judged from a few counts, so the limit of 4 million is gone.

**Test.** `TestTheRowsOfARepeatedHourAreNotAllHeldInMemory` fails without the file. The large fleet was checked by a script alone.

**Cost.** That hour needs room under `TMPDIR`.
