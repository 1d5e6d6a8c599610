# A store that reached control but no other store was never replaced

**Found by** the tester who checked the record of requests, a model.

**How it showed.** The store's groups stayed on two copies for as long as the cut lasted, with `replicas_short`.

**Cause.** Repair goes by whether control hears a node. A replica that gets nothing reports much the same as one that is busy with a long copy.

**Fix.** A store none of whose data replicas has caught up calls one other store a second, in turn. After eight calls with no answer it reports `store_cut_off`.
Control then treats it as it does a store with a hung disk: it is replaced after the repair delay, and gets no replica until a call is answered.

**Not taken.** Leaders could name the members that they do not hear. But that evidence ends with the replacement, so the store would be given new replicas again and again.

**Test.** `TestAStoreThatReachesControlButNoOtherStoreIsReplacedUntilItDoes` in the simulator. It fails without the fix.

**Cost.** One small call a second from a store that has no working replica. A store that reaches some stores but not the leader of one of its groups is still not replaced in that group.
On real processes, two groups stayed on two copies for all 330 s of such a cut, with `replicas_short`. No write was refused and no point was missing, so no promise is broken. [Autopilot](../../docs/autopilot.md#groups-replicas-and-leaders) says which stores are replaced.
