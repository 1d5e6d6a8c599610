# A leader that reached only its spare stopped its group

**Found by** the tester of the core, a model. `0e7b62a` has it too.

**How it showed.** A store lost every link but the one to its group's resting spare. The group refused all writes and reads for as long as that lasted, though its other two stores reached each other, control and the routers.

**Cause.** The spare's vote kept the leader in office. A leader that routers miss hands over only to a member that is current, and a spare does not wake for a member that is merely silent.

**Fix.** A missed leader with no heir says so in its messages, and the spare wakes. The leader then hands over as before.

**Considered.** Handing the lead to the resting spare at once: a leader cannot tell it from a damaged replica. Waking a spare whenever a write comes to it: every failover would do that.

**Cost.** One more bit in a leader's word. The group waits for the spare's replay, which is long under heavy load.

**Test.** `TestALeaderThatReachesOnlyItsSpareGivesWay`, which fails without the fix. The tester's script now has no write refused.

## Left open at first

Both cases below were closed later, by [another design](../giving-way.md), and their scripts became Go tests.

Reads alone start no handover, so the same tester found an idle group unreadable for as long as the cut lasted: `test/known/quiet-leader-that-reaches-only-its-spare-fails-reads.py`.
Control sees that the leader is unheard, but tries only the standby, which is cut off from it too.
The other routers' writes are refused, for 11 to 17 s in three runs, if the leader's own node is a router that clients still write to: `test/known/half-cut-leaders-own-router-keeps-it-leading.py`.

**Tried, and undone.** Control took any member that had a leader. With six stores that ended both cases within some seconds. But with three or four, its tester showed one group still unreadable,
and `TestATailIsSalvagedAfterAnOutageThatOutlastsTheHotRetention` failed with a declared loss. Why that change of leader led to it was not found. Leaving a node's own router out of its count of calls was not tried.
