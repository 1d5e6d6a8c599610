# `recover --control` at a cut-off member made a second control

**Found by** the tester of control and recovery, a model.

**How it showed.** A member that had lost its links to the other two said "Control has no majority", and recovered. A later restart then stopped every store, or put groups back on retired ones.

**Cause.** Three seconds without a leader passed for a lost majority, whatever the other nodes showed.

**Fix.** The recovery and its dry run gather the nodes' views, wait a few pulses, and gather them again. They refuse if the horizon has risen. They also refuse if no store answers, since the member then has no evidence at all.

A model that tested the fix showed that a member which is a store counted itself, so the default layout had no guard. The recovery now also needs some node outside control to be looking for a leader at that member, if the cluster has such nodes.
If all nodes have the control role and are more than three, any other node must be (`TestAnIsolatedMemberOfFiveWithAllRolesRefusesToRecoverControl`).

Three nodes with all roles were at first excused, since the last has nobody to ask. It now needs evidence too: another member's machine refuses the connection, so nothing runs there, or a new router or a member on an empty disk is looking for control.
`TestTheLastOfThreeWithAllRolesRecoversControlOnlyWithEvidence` fails without that. So if both other machines are dead, the operator has to start one node first.

One seed in 30 then refused a rightful recovery. The other survivor had last seen that member down, and its calls, each with time for two silent members, always skipped it. Our first guess, that calls of other kinds took its turn, was wrong.
A silent control's record of who is down no longer counts (`TestWithoutControlAMemberThatWasLastSeenDownIsStillTried`).

**What is left.** A member that is cut off together with a store and a router, or by a firewall that rejects connections, sees just what it would see after a loss. There the operator's word counts, and the two controls meet when the cut heals (see `57-two-clusters-after-a-cut.md`).

**Test.** `TestAMemberThatIsOnlyCutOffRefusesToRecoverControl` and `TestAMemberThatIsAStoreTooRecoversControlOnlyIfOthersLackIt` in the simulator. Both fail without the fix.

**Cost.** The command takes about 2 s longer, and needs one store to be running, if only on an empty disk, and one node outside control.

## Why the rest stays open

A member that is cut off with a store and a router gets the same messages, and the same silence, as one whose peers are dead. So any rule that refuses the one refuses the other, which is the case that the command is for.
Asking for most of the stores would shut out the last of three nodes. The bucket shows the other side only minutes later, and only if this side reaches it.
If the other side has made a scheme by the time that the cut heals, its stores stop as `forked`, with all their points. [A roll call](../roll-call.md) has since let the bucket show that side in time.

## An attempt to let the other side go on

A forked node took the newer incarnation's whole view in place of its own, with no stop. No store stopped then, so the script held.
But in a second run the larger side moved a partition and acknowledged a point before the cut healed. For the 30 s that were watched, a read of that point was empty and `complete`. That run was not traced further.
The change would also let a mistaken `recover` discard the history of most stores, which an operator can now choose to keep. It was left out.

A node that stops now [has its points declared as lost](read-is-short-after-recover-loses-a-new-group.md) until it is cured.
