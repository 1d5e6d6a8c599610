# An import filed seconds under 1970

**Found by** the tester of troubles reported in public, a model.

**How it showed.** With no cold store, times in seconds were stored as nanoseconds.

**Cause.** Only the retention bounded a time.

**Fix.** An import refuses lines in 1970.

**Test.** `TestAnImportRefusesSecondsThatPassForNanoseconds`.

**Cost.** None.
