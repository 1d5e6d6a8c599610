# `restore` and `check-cold` each passed over the newest backup

**Found by** the second tester of the operator's tools, a model. After all disks were put back, `restore` took a backup of the abandoned history. After `recover`, `check-cold` checked an old one.

**Cause.** One ranked manifests by a cluster time that lags after a stop, and the other by revisions that start again.

**Fix.** Backups are numbered from the bucket itself: each is above every record that was there when it began. Time only breaks ties, and orders the release's backups. Both commands use that order. In a cluster's own bucket both take the history that was written last, by the time that live points bore.

**Test.** `TestTheLastBackupIsRestoredAndCheckedThoughTimeAndRevisionsWentBack`.

**Cost.** One more listing for each group and backup.

**Also tried.** Ordering by the time at which each began would have passed both scripts. But one backup under a clock that was far ahead would then stay the newest, and never be pruned.
