# Retiring a lone replica with a damaged file stopped its group

**Found by** the tester who checked the record of clients' requests. With `--replicas 1` and one flipped bit, writes and other reads went on until the store was retired. Then every request got 503.

**Cause.** The replica took its empty successor for a peer to mend from, so it closed its state and never opened it again. It also went on answering probes.

**Fix.** A replica counts as alone until another member votes or has logged something (`Alone` in `consensus/copy.go`). A leader whose state is closed fails probes.

**Test.** `TestALoneReplicaWithADamagedFileServesWhileItIsBeingReplaced` in `internal/sim/trial` fails without the fix.

**What that left.** The successor cannot copy a damaged file, so the retirement never ended. A lone replica now fetches a damaged block from the cold store, which has a copy of each within minutes, takes a checkpoint and opens again
(`mendFromBucket` in `store/lone.go`). That also mends its reads. `TestALoneReplicaMendsABlockFromTheColdStoreAndRetires` fails without it, and the script held with it.

The tester of that fix showed two gaps. A block with a damaged index fails the opening, so it was never fetched, and the group was given up. The opening now fetches it (`TestALoneReplicaOpensAfterMendingABlocksIndex`).
And a group of three that was rebuilt from a damaged replica kept that one voter for good, since no learner could copy it. Such a voter now stands aside as at an impasse, once a second reading confirms the damage (`TestAGroupThatIsRebuiltFromADamagedReplicaStartsAgain`). Both tests fail without their fix.

## A file with no copy

**How it showed.** With a damaged run, or a block that the cold store lacks, the retirement waited for good, and nothing from that file's time on was sealed or went cold. The first fixer left it to the operator to move the file away.

**Fix.** The replica stands aside by itself, as at an impasse, and salvage gives the new group every sound page. The rest is declared, and the store retires once that is accepted. Since this costs some seconds of writes and a salvage, it waits (`mayStartAgain` and `inTheWay` in `store/lone.go`):

| For | Because |
|---|---|
| A minute, and a second reading | The damage may pass, or the file may be replaced |
| A scan of the file's time to fail on it | My first form went by the file's checksum. But a damaged index is still in memory, so the points are sealed or merged whole, while salvage would find none of them |
| The file to be in the way | With no cold store, a block holds up nothing until its store retires |
| Control, the cold store and disk room | Without them the group would not start, or not get its closed time back |

**Tests.** `TestALoneReplicaRetiresWithADamagedFileThatHasNoCopy`, with a flipped bit and a bad sector, and `TestADamagedRunOfALoneReplicaKeepsNoLaterPointFromBeingSealed`. Both fail without the fix, and the second also without the scan.
On real processes the group served 68,548 of 68,820 points and declared the rest, and the store retired after `--accept-loss`.

**Cost.** The group refuses writes for about 5 s, and its reads say `lost` until salvage has ended, and after that for the file's time. A block whose points can all be read, though its checksum fails, keeps its store `retiring` until it is merged or goes cold. To give it up would lose those points.

## The cold store is down at the opening

**Found by** a last tester, a model. A block with a damaged index was asked of the cold store only when the replica opened. If that was down, the group was given up, and a loss stayed declared although the rows came back.

**Cause.** Salvage declared the time of every damaged file, whatever the cold store had.

**Fix.** Salvage fetches such a block, and tries again later while the cold store is away (`mendCopy` in `store/salvage.go`). That also serves a block that is damaged on all of three replicas.
Not giving the group up would have refused its writes for as long as the cold store is down.

**Test.** `TestALoneReplicaThatStartsBeforeTheColdStoreDeclaresNoLossForABlocksIndex` fails without the fix. The tester's script gives 15,000 rows of 15,000, and no loss.

## Two regressions of starting again

**Found by** the tester of that fix (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sector failed for 90 s. Its 1,024 points stayed lost after it read again, and `--accept-loss` deleted the whole file | A salvage that had ended was final | A file that the device refused is read again every 30 s, and before its copy goes. If it is whole, salvage begins again. That holds for any number of replicas | `TestPointsThatSalvageCouldNotReadComeBackOnceTheErrorPasses` |
| Two groups on one disk started again together. Salvage filled the disk, and all writes were refused | Each asked only for room for its own files, once over | The room must do for all damaged replicas and all copies of the store, four times over. Two groups of 98 MB took 1.7 times that, in samples 20 s apart | `TestALoneReplicaStartsAgainOnlyWithRoomToSpare`, for one group. The tester's script has two, and holds |

**Cost.** With less room the group goes on beside the file, as before the first fix: reads of its time fail, and nothing later is sealed, until the disk grows or the store is retired. `test/known/lone-damaged-replica-waits-for-room.py` shows it.
A read error in a copy's log has [its own entry](read-error-in-a-kept-log.md).

## The wait for room had no name

**Found by** the tester of those fixes (a model). Reads failed for good, while status was only `degraded`, with `replicas_short`, whose cure is to wait.

**Cause.** The store decided that it had no room, and told nobody.

**Fix.** It reports `damage_waits`, with the room that it needs, and health is `failing`. That begins with its first attempt, a minute after the damage is found. The wait itself stays open.

**Test.** `TestALoneReplicaStartsAgainOnlyWithRoomToSpare` fails without the fix.
