# After `recover --control`, cluster time stood still

**Found by** the tester of control and recovery, a model.

**How it showed.** Two of three control members died for good, and the operator recovered control. No scheme could be made afterwards, and with one store down no write was stored.

**Cause.** A control with no majority cannot record anyone as down, and the recovery did not either. So the new leader added the two dead nodes again in its first seconds.
Cluster time needed the clocks of a majority of all members, those that did not vote yet included, and nothing removes a member from so small a group.
The same happened with no recovery, if a node died just after it had been added to a control of one member.

**Fix.** The recovery records the nodes that did not answer as down. The clocks leave out a silent member that does not vote, so a control that can commit can tell the time.
A dead node that is no member of control can be retired, which the count of control's members used to refuse. The recovery also keeps the retirement and maintenance of the members that answer, which it used to clear.

**Tests.** `TestRecoveredControlWorksWhileItsLostMembersStayAway` and `TestAControlNodeThatDiesWhileJoiningStopsNoClock` in the simulator. Both fail without the fix.

**Cost.** None.
