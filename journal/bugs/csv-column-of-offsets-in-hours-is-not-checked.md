# A CSV column of offsets in hours is not checked

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A column `utc_offset` says `-5`. An import with `--tz UTC` reads the times five hours early, and exits 0.

**Cause.** Not traced.

**Test.** `test/known/csv-column-of-offsets-in-hours-is-not-checked.py`, which is expected to fail.
