# A column of tariff zones was taken for time zones

**Found by** a tester of the fixes to files, a model. It was a regression.

**How it showed.** A file in UTC with a column `tariff_time_zone` of `peak` and `offpeak` was refused, as if those contradicted `--tz`.

**Cause.** Under a heading that ends in "time zone", any unknown word was taken for a zone other than UTC.

**Fix.** Under a heading that also speaks of a tariff, only a known zone counts.

**Test.** `TestAColumnOfZonesMustBearOutTheGivenOne`.
