# Joined exports with other units were stored as one

**Found by** the tester of earlier fixes' siblings, a model.

**How it showed.** The second export gave other units after a `#`, and its rows went into the same field.

**Cause.** Units were not checked after a `#`.

**Fix.** They are.

**Test.** `TestOtherUnitsAndQuantitiesNeverShareAField`.

**Cost.** None.
