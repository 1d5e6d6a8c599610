# Invented ids took a store past its memory

**Found by** a model that reran earlier checks. A flood of long ids took one of three stores past its 4 GiB at about 23 million meters, in one run of three. The cause was not known.

**Cause.** I logged each store's tables during the flood. Only a leader refuses new meters, and it looked only at its own memory. When the autopilot moved the flood to a group
whose leader had room, that group's follower was already at its limit, and went on to 3.2 GB of tables and 4.1 GB in all. Two more ways were found by reading:
a resting replica takes no memory until it wakes, and thinning a table holds a copy beside it.

**Fix** (`store/budget.go`, `consensus/bulk.go`).

- Followers say with each Raft message how crowded their store is, and the leader goes by the worst.
- Leaders say how large their table is. A store counts that for each replica that rests or lags, against a limit that is half as much again.
- A table is thinned only once its copy fits within 80% of the memory.

**Tests.** `TestInventedIdsFitInTheMemoryOfEveryReplica` in `internal/sim/trial` fails without the fix, for both followers. `TestATableIsThinnedOnlyOnceACopyOfItFits` in `internal/storage/hot/window` covers the last point.

**Cost.** A group takes new meters only while all its stores have room. With three replicas spread evenly the capacity is as before. With five it is a tenth less.
