# A backup held a point without its newest field

**Found by** the simulator, with seed 62 at `31b4ce5c`, once its backups were slow.

**How it showed.** A restored cluster served a point with all its values but one. The point had come after the backup began, so it was not owed, but no one had sent it in that form.

**Cause.** A snapshot of the open window also shows later points. The backup counted the window's fields and then scanned it. The group's first value of a field came in between.

**Fix.** The backup counts the fields again after the scan, and copies the window afresh if there are more.

**Test.** `TestAPointWithANewFieldThatComesDuringABackupIsCopiedWhole`, seen failing without the fix.

**Cost.** One more copy of a group's open window, at most once for each added field.

**Wrong guess.** The new comparison and merge of annexes were suspected first. A first test in the simulator passed without the fix, since a window under 8 MiB is scanned before any upload can hold it.
