# A restore by an older command dropped what that did not know

**Found by** the tester of the operator's tools, a model. The command of `4c6f07b7` restored a backup of format 5 and exited 0. The first kinds were gone, so old energy was wrong, with no mark. Another such tester restored onto stores of that release, which then called the sound backup damaged.

**Cause.** The source's settings, losses and edits pass through the command's own structures. Control refused only commands that were older still.

**Fix.** The command states the newest format that it knows, and control refuses one that is below its own. It cannot go by the backup's format, since an older command would drop that too.
The router and control also refuse while any node is older than the command, and control makes no group before the cluster has that format.

**Test.** `TestARestoreByAnEarlierReleasesCommandIsRefused`, `TestARestoreOntoANodeOfAnEarlierReleaseIsRefused`.

**Cost.** `restore` needs the same release as the new nodes, in both directions. A cluster that was restored so has to be restored again.
