# A leader that reached only its spare stopped its group

**Found by** the tester of the core, a model. `0e7b62a` has it too.

**How it showed.** A store lost every link but the one to its group's resting spare. The group refused all writes and reads for as long as that lasted, though its other two stores reached each other, control and the routers.

**Cause.** The spare's vote kept the leader in office. A leader that routers miss hands over only to a member that is current, and a spare does not wake for a member that is merely silent.

**Fix.** A missed leader with no heir says so in its messages, and the spare wakes. The leader then hands over as before.

**Considered.** Handing the lead to the resting spare at once: a leader cannot tell it from a damaged replica. Waking a spare whenever a write comes to it: every failover would do that.

**Cost.** One more bit in a leader's word. The group waits for the spare's replay, which is long under heavy load.

**Test.** `TestALeaderThatReachesOnlyItsSpareGivesWay`, which fails without the fix. The tester's script now has no write refused.

## With no writes

Reads alone start no handover, so the same tester found an idle group unreadable for good. Control saw that the leader was unheard, but tried only the standby, which was cut off from it too.
It now takes any member that has a leader. `TestAQuietLeaderThatReachesOnlyItsSpareIsReplaced` fails without that. Reads still fail until control acts.

**Still open.** Control takes some seconds, in which reads fail: `test/known/quiet-leader-that-reaches-only-its-spare-fails-reads.py`. So do the other routers' writes, if the leader's own node is a router that
clients still write to: `test/known/half-cut-leaders-own-router-keeps-it-leading.py`. Those were refused for up to 17 s before the second fix, and until 7 s after it. Leaving a node's own router out of its count of calls was not tried.
