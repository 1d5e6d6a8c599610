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

**Second fix.** That mark was not stored, and the next boot replaced it. So it was lost if the observer or the node restarted between the report and the answer. That is a second as a rule, but lasts as long as a link loses control's answers.
`TestTwoOldDisksShowALossThoughNodesRestartBeforeControlHasAnswered` showed a silent loss in both ways. From cluster format 6 an observer stores the marks of a disk's last 8 boots, and the node compares them all. They have a note of their own, which is written once for each boot, so the write path pays nothing.

**What is left.** A node that boots nine times, with control hearing of each and no answer getting through. A fellow member that has seen the mark but has none of the forgotten entries can also miss the rollback, which has not been shown.
