# Retiring a lone replica with a damaged file stopped its group

**Found by** the tester who checked the record of clients' requests in the last round. With `--replicas 1` and one flipped bit, writes and other reads went on until the store was retired. Then every request got 503.

**Cause.** The replica took its empty successor for a peer to mend from, so it closed its state and never opened it again. It also went on answering probes.

**Fix.** A replica counts as alone until another member votes or has logged something (`Alone` in `consensus/copy.go`). A leader whose state is closed fails probes.

**Test.** `TestALoneReplicaWithADamagedFileServesWhileItIsBeingReplaced` in `internal/sim/trial` fails without the fix.

**What that left.** The successor cannot copy a damaged file, so the retirement never ended. A lone replica now fetches a damaged block from the cold store, which has a copy of each within minutes, takes a checkpoint and opens again
(`mendFromBucket` in `store/lone.go`). That also mends its reads. `TestALoneReplicaMendsABlockFromTheColdStoreAndRetires` fails without it, and the script held with it.

The tester of that fix showed two gaps. A block with a damaged index fails the opening, so it was never fetched, and the group was given up. The opening now fetches it (`TestALoneReplicaOpensAfterMendingABlocksIndex`).
And a group of three that was rebuilt from a damaged replica kept that one voter for good, since no learner could copy it. Such a voter now stands aside as at an impasse, once a second reading confirms the damage (`TestAGroupThatIsRebuiltFromADamagedReplicaStartsAgain`). Both tests fail without their fix.

**Still open** with one replica, for a run, or a block that the cold store lacks. The retirement waits, and nothing from that file's time on is sealed or goes cold. `test/known/lone-damaged-replica-never-retires.py` now keeps the cold store down, and shows the first.
The replica could stand aside by itself, as at an impasse. But that gives up points which it still serves, and makes all its reads wait for salvage, so I left the choice to the operator.
I tried that way on real processes: with the file moved away and the store restarted, the group was rebuilt, served 41,780 of 42,200 points and declared the rest, and the store retired after `--accept-loss`.

**Open.** A last tester, a model, showed that a block with a damaged index is asked of the cold store only once, when the replica opens. If that is down then, the group is given up, and a loss stays declared although the rows come back.
No fix was tried. `test/known/lone-index-gives-up-while-the-cold-store-starts.py` shows it.
