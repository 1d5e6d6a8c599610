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

**Not taken.** The restored cluster could leave a lease in the source, which would stop every deletion. But a restore promises only to read its source, and its key may allow no more.

**Open.** After a day, the old cluster also deletes what its retentions have passed: history that the restored cluster was given longer to keep, and the copies of hot blocks that it has merged or made cold. What is not copied by then is lost to the restore.
The first is gone from the source, and a cluster that is told nothing cannot keep it. The same goes for the full resolution of blocks that have gone cold. Merged hot blocks could be followed, which I did not try: they are copied first, within hours.
`test/known/old-cluster-expires-what-a-restore-has-yet-to-copy.py` is expected to fail.
