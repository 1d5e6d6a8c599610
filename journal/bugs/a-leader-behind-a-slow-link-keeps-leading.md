# A leader behind a slow link keeps leading

This is only partly fixed.

**Found by** a developer, who ran `tools/failover/run.py` while other work filled the machine.

**How it showed.** The leader gave way after up to 7.8 s, and writes were refused.

**Cause.** A link counted as choked only on a node with 30% to spare, and the heir needed 20% idle. Other programs left no node either. In the simulator, elections beside a choked leader also failed in three ways.

**Fix.** A leader that is late, and takes in much less than it did, gives way to a member whose own writes are prompt. [The decision](../lost-time-or-more-load.md#a-slow-link) has the runs.
On such hosts the longest write went from 2.4 to 7.5 s to 1.5 to 2.9 s, and some points are still refused.

**Test.** `TestWhenALeaderPassesTheLeadOn`, and those in `consensus/rivals_test.go`. `test/known/long/slow-link-holds-up-writes-on-busy-hosts.py` needs seven cores, and was not run again.
