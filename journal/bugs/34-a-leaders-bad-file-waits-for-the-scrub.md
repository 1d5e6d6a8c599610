# A bad sector or a flipped bit on a leader waited for the scrub

**Found by** the tester of replication and disks. One unreadable sector failed every query that needed it, with health ok. One flipped bit kept an emptied store from being repaired.
Both lasted until the scrub came, which is days for a terabyte.

**Cause.** Only a failed checksum counted as damage, and an error of the device was passed on as a final failure. A replica that was given a bad copy threw it away, and told no one.

**Fix.** A sealed file's device errors (`EIO` and its kin) are damage, at the one place where such files are opened. The read goes to another replica, and the file is mended.
A replica that gets a bad copy asks its source to check that file. A source that cannot read a file of its checkpoint, or has lost it, mends it too.
The log's own reads keep their patience of 30 s, since a burst of errors there would set a replica aside.

The scrub no longer takes a lack of descriptors for damage, and the log waits for one where it used to end the process. Those two were found by reading, and have no test.

**Tests.** `TestAnUnreadableSectorOnALeaderFailsNoRead` and `TestALeadersDamagedFileDoesNotHoldUpTheRepairOfAnotherStore` in `internal/sim/trial`, whose disks can now have bad sectors. Both fail without the fix.

**Cost.** None while files are whole.

## What the fix first broke

Replicas that all have a file which no one can give stand aside. Once a failed read counted as damage, 20 s of read errors on all three disks did that to a sound group.
A store that can read none of a replica's files now gives no account of them, so the group waits. `TestDisksThatAllFailToReadForAWhileCostNoReplica` fails without that.

A lone replica goes on after damage to a run, and answers the lines that it could not compare as `unavailable`. It then did so after a read error too. But the entry stays in the log and the error may pass,
so a restart replaced an acknowledged value. The tester of this fix showed that with `--replicas 1`, and also that such an error left the replica marked as damaged for good.
Only wrong bytes are borne now, and an open lone replica leaves a read error to the scrub, which also clears the mark of a file that reads whole. `TestAPassingReadErrorChangesNoValueOfALoneReplica` failed before these changes.

A later tester showed the same with wrong bytes that pass during a replay, which the last release also had: the replay skipped an acknowledged line. Damage is now borne only by an entry whose proposer is waiting.
In a replay the replica reopens instead, and if the damage stays it stands aside and is salvaged. `TestALoneReplicaSkipsNoAcknowledgedLineInAReplay` fails without that.

That left one case. A line is answered `unavailable` for wrong bytes, those come right again, another value is acknowledged, and the store is killed before its next checkpoint.
The replay then stored the first value. My two attempts did not show it, and the tester's did. No entry is now applied after one that bore damage until a checkpoint covers that one,
so no answer rests on an outcome that a replay could change. `TestNoEntryFollowsOneThatDeviatedUntilACheckpointCoversIt` in `internal/replication/consensus` fails without the wait.
It costs a lone replica one checkpoint for each entry that meets a damaged run.
That checkpoint also keeps such an entry out of later replays. Without it, one lasting flipped bit, a repeated point and a restart had set a lone replica aside, and its whole run was declared lost.
