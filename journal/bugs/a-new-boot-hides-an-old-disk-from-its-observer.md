# Two old disks stayed unexposed when their observer returned

**Found by** the fixer of declared losses, a model, while testing [a late exposure](an-old-disk-that-is-exposed-late-counts-as-a-second.md).

**How it showed.** Two stores and their witness went back by some seconds of writes that the third store had missed. They started while control was cut off.
Control then returned, and nothing was declared. On real processes a complete answer lacked 2,400 of 3,400 acknowledged points.

**Cause.** An observer kept only a disk's highest mark. A running node reports its new boot sooner than it repeats its question, so the mark that exposed it was gone by then.
The earlier test of this path had a disk that forgot a whole boot, whose mark is not overwritten.

**Fix.** An observer also keeps the mark that a later boot replaced, and sends it from cluster format 4. A node that is shown its present boot compares that one instead, unless the observer shares a group with it.

**A wrong turn.** At first every observer counted. A third store that returned with the write then had both old disks set aside, and a false loss stood where salvage used to mend the group. Four trials failed.

**Test.** `TestTwoOldDisksThatOnlyControlHasSeenShowALossWhenControlReturns`, which fails without the fix.

**Cost.** One more mark in memory for each disk. A single old disk that went unnoticed is now replaced more often when control returns.

**What is left.** That mark is not stored. It is lost if the observer or the node restarts within the second between the report and the question.
A fellow member that has seen the mark but has none of the forgotten entries can still miss the rollback. Neither case has been shown.
