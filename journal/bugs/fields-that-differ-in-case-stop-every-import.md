# Fields that differ in case stopped every import

**Found by** the tester of troubles reported in public, a model.

**How it showed.** Once a field `Load` was added beside `load`, every CSV import was refused.

**Cause.** Names were matched in any case.

**Fix.** An exact name wins.

**Test.** `TestFieldsThatDifferInCaseKeepTheirColumns`.

**Cost.** None.
