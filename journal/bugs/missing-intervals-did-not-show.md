# Missing intervals did not show in a bill

**Found by** the tester who billed a month by the manual, a model.

**How it showed.** With a sixth of its five-minute intervals missing, a meter had 24 kWh for 28.8, with `meters` 1 and no warning. With a `hold` under a bucket, `meters` was 0.5 hot and 1 cold.

**Cause.** A reading covered time up to the hold, which an `_interval` only lengthened. That suits a power, whose bridged gap keeps its energy. A cold row covered its whole length.

**Fix.** An interval covers the time up to its neighbour only if that is within one and a half `_interval`, and otherwise just one. A cold row goes by its count, so a gap under a bucket lacks whole intervals in either tier. The first version marked such a row if its stamps wandered, though its energy was exact. A hold that a cold row may hide a gap from is refused, as for a power.

**Test.** `TestMissingIntervalsShowInMetersAndInAWarning`, and the seeded `TestAnyCutOfARangeInEitherTierAddsUpToTheWholeOrIsMarked`.

**Cost.** These kinds read one and a half intervals further. With no `_interval`, nothing shows that a reading is missing. A cold row with more readings than its `_interval` allows can hide a gap.
