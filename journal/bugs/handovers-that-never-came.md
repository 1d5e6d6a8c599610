# A store that routers could not reach kept its groups

**Found by** the tester who checked the record of requests, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Another store kept restarting | The planner dropped all blame for 10 s after any store left or returned | In that time it still counts silence, and acts on 6 s of it if the store has CPU to spare | `TestAStoreThatKeepsRestartingBlocksNoHandover` |
| Stores had changed their addresses | A router never forgot an address, so the waits at dead ones became its usual wait | It forgets the addresses at which no node is up | `TestStoresThatAreGoneDoNotSetWhatARouterTakesForAUsualWait` |
| The standby was cut off too, or a member was dead | Only the standby of a whole group could inherit | Any member that is caught up and reachable can, also from a stand-in | `TestALeaderThatRoutersCannotReachHandsOverToWhicheverMemberTheyCan` |
| The autopilot moved meters to new stores behind a firewall | A live group could take load before any router had tried it, and with most stores silent their silence was the usual wait | A store gets no load for 6 s after its first group is live, or after a router had no answer. A router names a store that leaves probes unanswered, as long as another answers | `TestNoLoadMovesToNewStoresThatNoRouterReaches` |
| Meters stayed on a group of which routers reached no member | Evacuation asked only for a majority and room | They leave it too, if most routers say so | `TestRangesLeaveAGroupThatNoRouterReaches` |
| A store lost only its link to the cold store, and its groups' history could not be read | Only leaders reported that, and nothing acted on it | Every store reports it. After 10 s it hands over, if most stores do reach the bucket | `TestAStoreWithoutTheColdStoreHandsOverUnlessTheOthersLackItToo` |

All tests run in the simulator, and fail without their fix.

**A fix that broke something.** Once a router named every silent store, one router that reached few of them made all the others unfit to lead. A model that tested the change showed it.
The planner now heeds such a router only where most routers agree. `TestARouterThatReachesFewStoresMovesNoLeadAndBlocksNoHandover` shows it.

**Tried.** A trial of 8 s for new stores would allow for a slower probe, but a new store was then not at work within the 15 s that the planner's tests require.

**Cost.** A new store gets its first load 6 s later.
