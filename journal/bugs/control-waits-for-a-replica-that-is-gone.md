# Control waited for a replica that is gone

**Found by** the simulator (seed 754200727 at `0fb7fd1b`). It lost no point.

One of three members was wiped, and came back on an old disk before its successor had a vote. Control added it as a learner once more. The leader then lost power while the third member, whose disk was full, was behind.
At the end the former leader has no proof, and names the wiped member's first replica as silent, though that node is up.

**Cause.** A disk runs only its newest member. `hasLost` called a replica lost only if its disk was gone or it was barred, and here the disk was back and had been given to another.

**Fix.** Such a replica is lost too.

**Test.** `TestControlOutlivesARestartBesideAWipedMemberOnAnOldDisk` replayed the seed, and is now a script, which fails without the fix.

**Cost.** None.
