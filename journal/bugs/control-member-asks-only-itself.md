# A control member that could not reach the leader told only itself

**Found by** the fixer of replication, a model, when `TestOneCutLinkFromARouterToAStoreRefusesNoWrite` failed with three nodes of all roles.

**How it showed.** One node's link to the control leader was cut outward only. In 7 of 12 simulated runs it still counted as down 45 s later, and its writes still took the detour. None was refused.

**Cause.** After a silent attempt, a call asks the next member until it may try the leader again. That one notes the caller, and the leader then gives way to it.
Here the next member was the caller's own, which still heard the leader and pointed to it, and whose word the leader could not get. The third was asked only by chance.

**Fix.** A call does not ask its own node twice in a row meanwhile. That holds for data groups too, whose followers tell a leader that it is missed.

**Not taken.** Going round all members. A router that waits for a slow leader could then spend an attempt on a dead member.

**Test.** That test's case "all roles, outward" fails without the fix, and passes with it on 16 seeds. Control changes its leader under 5 s after the cut.

**Cost.** None measured.
