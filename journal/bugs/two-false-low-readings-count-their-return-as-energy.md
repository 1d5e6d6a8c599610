# The return from two false low readings counts as energy

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A register that is read daily gives 5,010, 3,020, 3,030 and 5,040. Its energy over six days is 2,050 kWh in place of 60, with one break, and is not marked as estimated.

**Cause.** By reading: `isLeap` takes a rise for a return only if it doubles the level.

**Test.** `test/known/two-false-low-readings-count-their-return-as-energy.py`, which is expected to fail.
