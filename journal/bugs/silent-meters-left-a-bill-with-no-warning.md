# Long gaps and dead meters shortened a bill with no warning

**Found by** the testers of answers and of a month's billing, a model.

**How it showed.** A day of two meters had 24 kWh for 48. A meter that had died before the month had no row. Neither warned.

**Cause.** Only a gap between two readings warned, and its far end was sought for a day. A meter with no reading near the range was never met.

**Fix.** Time after a meter's last reading warns, unless it is in the last hour. The reading before an uncovered start is sought however far back. Each answer also asks what `/v1/silent` does, and names the first three. See [the design](../energy-says-what-it-lacks.md).

**Test.** `TestAMeterThatFallsSilentIsNeverLeftOutWithNoWarning`, `TestABillNamesTheLabelledMetersThatItLacks` and `TestThePresentLacksNoReadings`.

**Cost.** One listing for each answer that begins over an hour ago. The design has the times.
