# A register's energy was wrong at the edges of a range

**Found by** the tester who followed others' leads, a model.

**How it showed.** One false zero on the 1st made a month 2,110 kWh, and 290 in a longer range. A rise across a month's end was in neither month, and nothing said so.

**Cause.** Only readings within twice `hold` were read, and a long rise that crossed an end of the range was dropped.

**Fix.** A store hands the router each meter whose energy may depend on readings further out. The router reads ever longer stretches on that side, for up to 4,096 meters at once and from whichever groups had them. A long rise across an end adds the range's share to `unplaced`.
Reading a fixed longer margin was rejected: it makes every hour of the fleet cost a month. A search by the store alone would miss the meter's earlier groups.

**Silent meters.** One with no reading but 0 in or near the range was at first seen only if the query named it. The router now first lists the chosen meters with a later reading, and treats those that are not at 0 as named. The tests' reference has lost its allowance for them.

**Left.** That listing [has limits](silent-register-among-thousands-is-not-unplaced.md): for an hour of two years ago it would read every later file of the fleet. It goes by the labels at the range's end. A register whose last reading is 0 [needed another fix](silent-register-that-ends-at-zero-is-not-unplaced.md).

**Test.** `TestAdjacentRangesAddUpToWhatARegisterTrulyCounted`, `TestHotEnergyIsAnEstimateIfTheColdReadingBeforeItCannotBeHad`, and new cases of `TestEnergyOfTroubledMetersIsTheSameHotColdAndAcrossMoves`, seen failing without the fix.

**Cost.** Not timed. A past range costs one listing more. Meters that are new, silent at an end, or slower than `hold` cost up to six more reads on each side, and need the groups that had them then.
