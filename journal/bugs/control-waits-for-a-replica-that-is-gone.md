# Control waits for a replica that is gone

**Found by** the simulator (seed 754200727 at `0fb7fd1b`). **It is open,** and loses no point. The README lists it.

One of three members was wiped, and came back on an old disk before its successor had a vote. Control added it as a learner once more. The leader then lost power while the third member, whose disk was full, was behind.
At the end the former leader has no proof, and names the wiped member's first replica as silent, though that node is up. The likely cause is that `hasLost` calls a replica lost only if its disk is gone or it is barred, and here the disk is back without it.
Neither a fix nor `recover` was tried. The test replays the seed, and is not yet a script.
