# The return from two false low readings counted as energy

**Found by** a tester of the fixes, a model.

**How it showed.** A register that is read daily gave 5,010, 3,020, 3,030 and 5,040. Its energy over six days was 2,050 kWh in place of 60, unmarked.

**Cause.** A rise was tried as a return only if it doubled the register.

**Fix.** So is any large rise that doubles the last step. It returns only if under half of it has been counted since the break, which bounds how far back a range must look.

**Tried first.** Taking every such rise over the slack for a leap. Each needs a cold row of its own, so the tests' noisy registers lost their hours: 15 rows an hour, where the tests allow 3. A rise must now be over ten times the slack, or a hundredth of the register. [Smaller returns](return-from-a-slight-fall-counts-as-energy.md) still count.
At first any leap marked its meter's rows `estimated` if earlier time could not be read, which failed two seeds of `TestEnergyByFeederIsRightThroughCutoversImportsAndFaults`. As before, only one that doubles the register does. The answer has its own mark in either case.

**Test.** The sagging registers of `TestAdjacentRangesAddUpToWhatARegisterTrulyCounted`, and a case of `TestARegistersFalseReadingsAddNothing`.

**Cost.** Not timed. A large meter whose load doubles near a range's start needs a read before it.
