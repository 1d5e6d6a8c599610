# A column of regions was taken for time zones

**Found by** the tester of the fixes to clocks, energy and files.

**How it showed.** An ordinary file was refused whole, with the advice to give another zone, if it had a column `region` with `Central`, a column `zone_temp` or `zone_temp_diff`, or Windows's `(UTC+01:00) Amsterdam` in summer. `c330190e` imports them.

**Cause.** `ba685bd2` checks columns of zones by their cells. It took four bare words for zones under any heading, any heading with `zone` in it for a hint, and the offset in a name of Windows for the present one.

**Fix.** Those words count only under a heading of time zones. `zone` is a hint only where it ends the heading, but for a unit or the like. A name of Windows gives the winter's offset, so `(UTC+02:00) Athens` no longer passes for Berlin's summer either.

**Test.** `TestAColumnOfZonesMustBearOutTheGivenOne`.
