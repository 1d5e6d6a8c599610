# `check-cold --deep` passed backups that could not be restored

**Found by** the tester of the operator's tools, a model. It exited 0 on a backup that lacked two groups, and on one with a flipped bit in a block's totals.

**Cause.** It checked only the folders that it found. Reading a file back scanned its points, and no scan reads the totals.

**Fix.** It checks the backup that `restore` would choose, and fails if there is none. Reading back covers the totals of copies, tails and raw segments, and holds a copy against the hash in its name. The scrub uses the same code. Stranded copies are checked too, and two histories between which a restore could not choose fail the check.

**Test.** `TestABackupThatNeverFinishedFailsItsCheck`, `TestADeepCheckFindsDamageInAnyByteOfABlock`, `TestACheckFailsOnTwoHistoriesThatARestoreCannotChooseBetween`.

**Cost.** A deep check and the scrub read each copy of a hot block twice.
