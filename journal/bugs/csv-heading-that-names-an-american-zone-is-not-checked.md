# A heading that names an American zone was not checked

**Found by** the tester of the clients, a model. It was a regression of [an earlier fix](csv-region-is-taken-for-a-time-zone.md).

**How it showed.** Times under `Time (US/Pacific)` were stored hours off under another `--tz`. Columns such as `timezone_hrs` and `TimeZoneId` were not checked either.

**Cause.** Words such as Central had been set aside as regions in cells, and headings shared that list.

**Fix.** In a heading of times they name a zone, unless it also names another continent. Those two kinds of column are checked again. `Time (PT)` is still not, since two letters have many meanings.

**Test.** `TestAHeadingThatNamesAnotherZoneStopsTheFile` and `TestAColumnOfZonesMustBearOutTheGivenOne`.

**A regression.** A tester of this fix, a model, had files from Australia and Chile refused under their true zones, and one with the German `Ist-Zeit`. Those are read again: `TestAustraliaHasAnEasternTimeToo`, and cases of the first test.
