# A new field served a lost field's values

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control had forgotten a field, the next one that was added served its values.

**Cause.** The new field took the lost one's place.

**Fix.** Salvage declares the values of a field that was given up, and does not store them.

**Test.** `TestValuesOfAFieldThatWasGivenUpAreNotSalvagedAsAnothers`.

**Cost.** None.
