# A stall of most stores deposes their leaders

**Found by** a developer, in the simulator's census.

**How it showed.** Two zones' stores stood still for 2 s while 70% busy. Up to 13 elections followed, and in three seeds of eight, writes were still refused 12 s later.

**Cause.** A follower that resumed read its leader's last message 2 s after it was sent, took the leader's link for choked, and backed the third member's candidacy.
Each election had all routers send their points again, to stores that were full. The [probes](a-slow-follower-is-sent-its-backlog-many-times.md) that followed filled them further.

**Fix.** A message's age counts against its leader only from when the follower last resumed.

| Eight seeds | Elections | Requests refused in the 7 s after | Longest wait in the next 2 s |
|---|--:|--:|--:|
| Before | 1 to 7 | 22 to 2,306 | 0.4 to 3.0 s |
| With the probe mended | 1 to 8 | 23 to 880 | 0.4 to 0.7 s |
| And with this | 1 or 2 | 91 to 312 | 0.4 to 0.6 s |

These runs warm up for longer than the first did. The elections that remain are of the third zone's leaders, which step down with no majority. The backlog of 2 s takes a quarter of a core about 6 s, so writes are late for that long.

**Test.** `TestAFollowerThatHasStoodStillWithItsLeaderBacksNoOther`. `TestWritesRecoverFromAStallOfMostStores` now fails where it used to skip.
