# A restore took the history of a drill that had outlasted its original

**Found by** a tester of the operator's tools, a model.

**How it showed.** A drill ran on copied disks, at other addresses and on the same bucket. The original was lost, and the drill was stopped over 8 beats later. `restore` took the drill's history, and said that it held all points. Complete reads gave 2,400 of 7,400.

**Cause.** Of several histories, a restore took the one that wrote last.

**Fix.** A manifest counts its history's changes of site. A copy has made one more than its original. The history that wrote last is taken over one of another site only if it has made fewer. Otherwise `restore` refuses, and `--site` chooses. My first refusal named manifests to remove, which is no cure for 1,000 groups.

**Not taken.** Choosing the original unasked would lose the points of a copy that had taken over from it. The site alone cannot tell the copy once the original has moved. Nor can the echoes, since a drill may take writes too.

**A drill that ended long ago** spoiled restores too, as the same tester showed. It had added a group, in whose folder it had no rival, and its view had the highest revision. So the restored cluster had the drill's timeline and points, and lacked 725 of the original's.
Each folder had been judged by itself. Now a site that loses in one folder is left out of all, in `check-cold` too. Manifests of cluster format 1 name no site, and a forgotten history has the same one. So the view is also taken only from the last 8 beats, and an old folder of a group that it lacks is left out.

**Tests.** `TestARestoreDoesNotTakeADrillForTheOriginalThatItOutlasted` and `TestARestoreTakesNoGroupAndNoViewOfADrillThatHasEnded`.

**Cost.** If a cluster moved on disks that were copied while it ran, a restore needs `--site`. Each folder's last manifest is read twice. A drill at the original's own addresses cannot be told from it, and counts if it outlasts it.

## The old hosts of a moved cluster

**Found by** the tester of that fix, a model. A cluster was moved by copying its disks, and was lost later. Its old hosts came up, took no write, and outlasted it. They had made fewer moves, so `restore` took them, and lacked every point since the move.

**Fix.** The history with fewer moves must also have stored no less. The measure is the index of the last entry with points, which each manifest has, summed over the groups. By folder it would fail, since one idle group would make the moved cluster a rival in all.
`check-cold` takes `--site` too, as its report had no other cure. `TestARestoreDoesNotTakeTheOldHostsOfAClusterThatHasMoved` shows it.

**Not taken.** The time at which a receipt first showed new points. Old hosts report their last points from before the move only when they come up again.

**Cost.** `--site` is needed after a drill that made more entries than its original has since. Old hosts that take writes until their logs are the longer are an original whose drill has ended, and count.

Old hosts that outlast a moved cluster and store more than it look just like an original beside a past drill, and are taken. So `restore` names every site that it passes over.

A further tester, a model, found three gaps.

- With `--site`, a group that had never led at that site was called empty, though the other site's manifests had its data. It is now declared lost (`TestARestoreOfAChosenSiteDeclaresAGroupThatNeverRanThere`).
- A drill of the upgrade took over a backup bucket of the release, which has no mark of a site. Such a bucket now belongs to site 0 (`TestBackupsOfAnEarlierReleaseBelongToTheFirstSite`).
- Logs grow while a cluster is idle, so old hosts that ran for long enough and took one batch counted as having stored more. See the last section.

Both tests fail without their fixes.

Manifests of format 1 name no entry, so beside an upgraded drill such an original counts as having stored less, and `restore` asks for `--site`. That was left, since the old hosts of a moved cluster look the same.

Declaring a group that never ran at a site caused a regression, which the same tester found. Once an idle group's points had expired, a past drill's manifests still named them, and the group was declared lost. Now some object of data must be left in the folder
(`TestAPastDrillDoesNotMakeAGroupWhosePointsHaveExpiredLookLost`, which fails without that). That test also showed that while the drill's last manifests are being swept, one can be taken, and `restore` then lists expired segments as missing. No gap is declared for those, and it was left.

## No measure tells old hosts from an original

Old hosts that take writes beside a moved cluster leave the same bucket as an original beside a past drill that took writes. Any measure of which stored more only moves the border, so it is gone.

**Fix.** A site is passed over unasked only if it has stored nothing of its own. Its echo does not show that, since a copy applies its original's last entries again. But no leadership goes on at another site. So a receipt keeps the site at which its echo's leadership was first announced.
`TestARestorePassesOverAPastDrillOnlyIfThatStoredNothing` and the test of the old hosts fail without it. The last step of the latter had required the silent choice, and now requires the refusal.

**Cost.** After a drill that took writes on the cluster's own bucket, `restore` and `check-cold --cold-url` need `--site` until its manifests expire or are removed. So they may after an idle one that applies entries of a leadership which no manifest had named,
as in a drill of the upgrade: nothing in the bucket shows where those were written. `TestCheckColdGoesByTheSiteThatIsChosen` fails without that flag's effect.

**Two leads on the group that never ran at a site** (from the same tester) were real. One that had also lost every segment was called empty. And one whose points had expired was declared lost, if a later drill wrote to it.
Both came from judging by which objects were left. The catalog now keeps where its points ended when it left a site, and the group is lost if that time has not expired.
`TestARestoreOfAChosenSiteDeclaresAGroupThatNeverRanThere` and `TestADrillsOwnPointsDoNotMakeAGroupLookLost` show them.
