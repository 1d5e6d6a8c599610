# A CSV column of offsets in hours was not checked

**Found by** a tester of the fixes, a model.

**How it showed.** A column `utc_offset` said `-5`. An import with `--tz UTC` read the times five hours early, and exited 0. So it did with `+0545` and `Europe/Berlin`.

**Cause.** A column counted only if its cells had one of a few spellings. Parquet's numbers were not even read.

**Fix.** A column is one of zones if its heading or its cells say so (`zones.go`). A cell may count hours, minutes or seconds, or name a zone, and one of its meanings must be that of `--tz`. A cell that is not understood stops a file that is read as UTC. The column is never used in place of `--tz`, since it may only say where the meter stands.

**Test.** `TestAColumnOfZonesMustBearOutTheGivenOne`.

**Cost.** UTC times with no offset, beside each meter's own zone, need `--column zone=none` unless their heading says UTC.
