# A restore from a running cluster lost its history

**Found by** the tester of years of data, a model. `restore` exited 0. The source then merged its segments and deleted the inputs, and all 9,700 points answered 503.

**Cause.** A restored cluster borrows objects by name, and nothing told it that their owner was alive.

**Fix.** A cluster with data puts a manifest at least once a beat. `restore` watches for a beat and a quarter, and refuses if another appears. It looks once more when the cluster has formed.

**Test.** `TestTheBucketOfARunningClusterIsToldFromThatOfALostOne`.

**Cost.** At the defaults, a restore from the cold store waits about 6 minutes, unless the last manifest is over a day old.

**The first fix trusted a clock.** It waited only for what was left of that time, by the cluster time in the manifest. A tester of the operator's tools (a model) showed that it so waited not at all for a source that ran without control, whose time stands still.
A fast clock on the operator's machine would do the same. The wait is now whole, and the day is also counted from the stores' wall clocks (`TestARestoreWatchesItsSourceWhateverTheClocksSay`).

**A source that is started again** merged its segments and deleted the inputs too. Following its merges first seemed to need hot and cold time to be cut apart, but only the borrowed window's own time is wanted, and that is whole buckets.
The leader finds the wider window in the source's last manifest, copies the rows of that time, counts them, and commits them by an ordinary `join`. No format changed. `TestARestoredClusterFollowsTheMergesOfASourceThatRunsAgain` shows it.
Reads of that time fail until then, and each window costs one pass over the merged one.

## What the source expires

After a day, the old cluster also deleted what its retentions had passed: history that the restored cluster was given longer to keep, and the copies of hot blocks that it had merged or made cold. Pruning did the same to an earlier backup that was being restored.

**Fix.** Following replacements cannot bring back what has expired, so the source has to be told. A restored group's leader puts a loan into the source's folder, which names what it still borrows, and the sweep and pruning keep that.
This was first rejected, since a restore only reads its source. So the loan is put only once the leader sees a later manifest there. A lost cluster's bucket and a backup that nobody renews are still only read. An old cluster waits 8 beats or more before it deletes, and a backup stays for `--keep` after the next, so the loan is in time.

A loan lapses after 30 hours and is renewed every 6, since a drill is often thrown away half restored. It names objects, and does not stop all deletion, or a nightly drill would stop all pruning. It has a task of its own, which no trouble with the group's own bucket holds up.

**Tests.** `TestASourceThatRunsAgainKeepsWhatARestoredClusterHasYetToCopy`, `TestALoanKeepsExpiredSegmentsForAsLongAsItIsRenewed`, `TestADamagedLoanKeepsEverySegment` and `TestPruningKeepsWhatARestoredClusterBorrows`. Each fails without the fix.
The test of following merges now refuses the loans, as a key that may only read would.

**Cost.** One more listing in each sweep and pruning, and one a beat for each group that borrows. The old cluster keeps those objects for up to 30 hours after the restore has ended, and is `degraded` while any of them is dead.

**Open: a key that may only read.** The bucket is all that the two clusters share. If the restored one cannot change it, the old one sees the same with a restore as without, and without one it must expire its data. So no fix exists for expired history.
Reads of that time fail, and status has `cold_damaged`. The same holds for an old cluster of an earlier release, and for a restored one that is down for over a day. Merged copies of hot blocks could still be followed, which was not built: they are copied first, within hours.
`test/known/old-cluster-expires-what-a-restore-has-yet-to-copy.py` is expected to fail.
