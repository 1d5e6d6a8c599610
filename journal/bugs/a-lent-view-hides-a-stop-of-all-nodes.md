# A view that a peer passed on hid a stop of all nodes

**Found by** `TestStoresThatStartInTurnDoNotHideAStopOfAllNodes`, when [another fix](old-disk-outvotes-its-running-witness.md) changed the simulator's timing. It was not shown on real processes.

**How it showed.** All nodes stopped, and the stores started in turn before control. Control then did not mark cluster time as resumed, so the [guards against slow clocks](33-slow-clocks-refuse-live-points.md) stayed off.

**Cause.** A view that a store pulls from a peer counts as no pulse of control. But a third store that followed the first took each such view for one, and after four it told control that it had carried the time.

**Fix.** A node's answer says if its horizon last rose other than by a pulse, and then counts as none. The key is optional, so the second release ignores it.

**Cost.** None on the path of a point. A node may count as following control one pulse later after a start.

**Test.** That test, now also with 9 and 12 stores. It fails without the fix with 3 seeds of 12, its own among them, and with none of them with it.
