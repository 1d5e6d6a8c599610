# A cut-off control leader kept the lead, and one group blocked every evacuation

**Found by** the tester of control and recovery. The tester who checked the record of requests later showed the same leader cut off from the routers. Both were models.

**The leader.** It led for as long as Raft let it. Cut off from the stores, it repaired nothing and called served groups dead. Cut off from the routers, it never heard that its own store gave them no answer.
A node that cannot reach the leader tries another member, so each member now notes who keeps calling it. While any node is down, the leader asks the members for those, and makes one that hears such a node the preferred leader.
Since no member may reach everyone, each gives way at most once in 10 minutes, or in 20 s if it misses half of the stores or routers.

A model that tested the fix showed a leader that starts cut off. It waits for the stores, so it can commit no such choice. It now hands the lead over through Raft alone, and does not ask for it back for 30 s.
`TestAControlLeaderThatStartsCutOffGivesWay` shows that.

Stepping down whenever most stores are silent needs no asking. But with the stores really dead, the lead would go round for ever, and no repair delay would run out.

**The evacuation.** All ranges left in one scheme, which needs a fence from every group. Control now tells the planner which groups gave none, and the next scheme leaves those out for 3 s.

**Tests.** `TestAControlLeaderThatIsCutOffFromStoresOrRoutersGivesWay` and `TestAGroupThatCannotBeFencedHoldsUpNoOtherEvacuation` in the simulator. Both fail without the fix.

**Cost.** While a node is down, the leader calls each member twice a second.
