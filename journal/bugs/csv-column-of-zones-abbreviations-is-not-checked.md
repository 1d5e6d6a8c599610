# A CSV column of zones' abbreviations was not checked

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** A column said `CET`. An import with `--tz UTC` read the times an hour late.

**Cause.** Abbreviations were passed over, since `CET` often stands for the whole year.

**Fix.** They come under [the rule for columns of zones](csv-column-of-offsets-in-hours-is-not-checked.md). One of standard time must fit the zone's winter, and one of summer time the row's own offset. `EST` and `WEST` also mean an estimate and a region, so they count only under a heading of zones.

**Test.** `TestAColumnOfZonesMustBearOutTheGivenOne`.

**Cost.** A table of about 50 abbreviations.
