# Annexes in the bucket

## The problem

A late point must reach the cold store within 10 minutes, be in any backup that begins after its acknowledgment, and come back from either. With annexes only on the stores' disks, 4 of the
first 40 trials with late points failed, all in their restore. On real processes, with this work taken out again: a backup of 10 points and 2 late ones restored 10, a rebuilt group lacked 2,080 of
4,056 points, and a restore from the cold store called complete a time whose late points it did not have.

## Copying

| Option | Verdict |
|---|---|
| Treat an annex as a block: one intent for each, valid while the file is live | Rejected on paper. A group posts up to ten a second and merges every 16, so a file lives for under two seconds. Most copies would be void, and each would cost two commits and a manifest |
| Copy a posting once it has waited a third of the late window (the design) | Not built. The wait starts again with each leader, so a group whose leader keeps changing never copies. It also breaks the promise under a late window of over half an hour |
| Copy at once, and then pause for half a beat | **Chosen.** A lone point is there in seconds, a new leader has no pause, and a steady trickle costs one manifest in 2.5 minutes |

All the annexes of a round come from one snapshot and share one intent. Their names differ in the end of their posted time. The edit does not ask whether they are still live, only whether the copies
before them still stand, so merges void nothing. The next round mostly brings the merged annex anyway, since that has new postings too. A separate copy is needed only if a merge ends after the round.

The copies have no holes. With holes, a restore would have to know which postings it lacks before it could trust a later annex. The price is that one lost copy has all later ones made again, as with blocks.

New postings have a task and an intent of their own. The task that mirrors blocks may spend many minutes on one merged block of several gigabytes, at a priority that is overdue only after a day.

**A hole that was older than annexes.** A copy is useless until a manifest names it, and manifests come from the task that also hands over, scrubs and reads segments back. It wrote them between chores and
before each put, but not while it read. That task now looks after each wait for the bucket. My first two tests of this passed without the fix: a simulated segment is read back in so few requests that
reads of one and of two seconds stayed within the limit. With three seconds it fails. Work that neither reads nor writes the bucket, such as counting a handover's late points, still delays a manifest.

## Coming back

An annex's counts are relative. A sum adds its new points to the blocks' totals, and of a row that amends a point it adds only the new fields. Put beside other files, it gives right readings and wrong
sums, and its handover is refused for its count. So the tests compare a sum over all meters too, and let the restored points go cold.

| Option for a restore | Verdict |
|---|---|
| Adopt every annex | Wrong sums if the point that it amends is in a block that was not mirrored yet, or in a copy that is missing. Both are planted bugs now |
| Leave out the doubtful ones, and declare them | Loses acknowledged points that the bucket has |
| Post all again while each replica opens | Every replica would read all the blocks from the source before it could serve |
| Adopt those whose counts stay true, and strand the others | **Chosen.** A sound backup adopts all. The stranded ones take the way that a rebuilt group needs anyway, with the source's URL beside them |

Stranded annexes are in the same list as stranded blocks. Everything that waits for those then waits for them with no change: reads, late writes, backups, handovers and sweeps.

Three things that the design did not have:

- A restored catalog must not take over `shut`. A stranded point below it would be `too_old`, and be dropped in silence.
- A rebuilt group takes blocks back before annexes. One posted row in a block's time keeps that block from coming back whole.
- A restored group with no cold store of its own ran no task that could absorb.

The design also said that stand-ins and remade windows are built from copies of blocks, and need annexes. They are built from older segments only, so nothing changed there.

## What is declared

A point that had not reached the cold store may have any stamp from `below` on. So a restore from there declares all hot time, if the manifest's settings take late points or the group has ever posted.
Asking only the second misses the very first late point, which is a planted bug. A bound from `max_age` was rejected: salvage ignores that, and an operator can raise it.
A manifest is written at once when late points are switched on. If the bucket is away from then until every disk is lost, it cannot show that they were, and the restore declares too little.

## Checks

Eighteen planted bugs, of which one was missed at first: pruning that ignores annexes spares those of the group's present catalog, so only the backup before the last one shows it.
Of 120 trials with late points that all ended in a restore, 4 failed by a rule of the trial: a group whose partitions had all ended has no cut-off, and was taken for one that owes nothing.

## Not measured

Nothing here has run at the size of a real backlog. A rebuilt group posts its annexes again in batches of 32,768 points, one at a time, and begins an annex again under a new leader. If that is too
slow, a group that was rebuilt from nothing could adopt them by the restore's rule, once all its blocks are back.
