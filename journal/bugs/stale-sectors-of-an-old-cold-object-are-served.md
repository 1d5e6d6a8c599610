# Stale sectors of an old cold object are served

**Found by** the tester of what changes stored data, a model. [The earlier fix](stale-sectors-in-the-cold-store-are-read.md) had admitted it.

**How it showed.** A cluster was upgraded from `c330190e`. One object in the cold store then had the bytes of another, and a complete answer lacked a day.

**Cause.** Files from before cluster format 4 have no salt in their checksums, and nothing rewrote them.

**Fix.** Opening a file compares the time that it states with its segment's, which catches a whole file or a stale end from another window at once. Only a salt catches single pages, or an earlier version of the same window. So the leader rewrites every unsalted window, and unsalted labels.
It begins once the sweep may delete what it replaces, which is a day after the process started at the defaults. Otherwise the bucket would hold all of that history twice.

**Left.** Those other cases, until the rewriting has reached the file. Hot files from before format 4 are not rewritten, and last for the hot retention, or for good with no cold store.

**Test.** `TestAnUnsaltedSegmentWithTheBytesOfAnotherIsDamaged` and `TestUnsaltedFilesAreRewritten`.

**Cost.** That history is read and written once, at a quarter of one task's time, and the next backup copies it again. The version of such labels rises by one.
