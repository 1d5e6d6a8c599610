# `query --step 1d --tz` dropped the zone from winter to winter

**Found by** the tester of the clients (a model).

**How it showed.** Over a year in London, a point of 2 July at 00:30 counted in 1 July.

**Cause.** The command asked only at the two ends of the range whether the zone bears on the steps.

**Fix.** It asks at every change of the zone's offset. The router then obeys the zone or refuses.

**Test.** `TestASummerBetweenTwoWintersKeepsTheZoneOfDailySteps`.
