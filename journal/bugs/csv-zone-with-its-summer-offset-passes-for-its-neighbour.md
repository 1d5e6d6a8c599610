# A zone with its summer offset passed for its neighbour

**Found by** the tester of the clients, a model. It was a regression of [an earlier fix](csv-region-is-taken-for-a-time-zone.md).

**How it showed.** `(GMT-04:00) Eastern Daylight Time (America/New_York)` refused the true `--tz`, and passed the zone an hour east.

**Cause.** Every offset in brackets before a name was taken for that of winter, as Windows writes it.

**Fix.** A zone that the cell names decides. Else a word for summer time makes the offset the present one.

**Test.** `TestAColumnOfZonesMustBearOutTheGivenOne`.
