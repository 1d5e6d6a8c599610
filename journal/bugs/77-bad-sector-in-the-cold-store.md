# A bad sector in the cold store raised no alert

**Found by** the tester of disk faults (a model).

**How it showed.** Reads and merges of one segment failed for good with "the connection broke off", and health was ok.

**Cause.** `cold-store` sent its header before it read the file, and could then only cut the answer.

**Fix.** It reads the range first, and answers `ObjectUnreadable`, which the stores count as damage. Remembering the failure for the caller's next attempt would save that read, but needs state.

**Test.** `TestABadSectorIsDamageAndNotABrokenConnection`.

**Cost.** `cold-store` reads each range twice, the second time from the page cache.
