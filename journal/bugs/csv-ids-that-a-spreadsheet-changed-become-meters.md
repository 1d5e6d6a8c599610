# Ids that a spreadsheet had changed became meters

**Found by** a tester of file input, a model.

**How it showed.** `1.2345678E7` and `#REF!` were stored as meters.

**Cause.** The patterns of changed ids were too narrow.

**Fix.** They cover these too.

**Test.** `TestIDsAreNeverChangedInSilence`.

**Cost.** None.
