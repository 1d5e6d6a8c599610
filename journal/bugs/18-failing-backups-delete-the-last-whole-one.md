# Failing backups deleted the last whole one

**Found by** the tester of the operator's tools, a model. A new store could not reach the backup's bucket, so each run failed. After `--keep` had passed, nothing could be restored.

**Cause.** Each group pruned as soon as its own part was done, and counted any later manifest of its own as a later backup.

**Fix.** A backup now has three steps: every group copies its part, one leader writes a record that names all the manifests, and only then does each group prune. Pruning goes only by records. The router and the simulator drive the steps with the same code (`cold.Run`), where the simulator had a copy of its own. Below cluster format 2 no record is written and nothing is pruned.

A bucket that the release had already pruned so still restores if each group has some manifest that is as new.

**Test.** `TestBackupsThatFailDeleteNothingOfTheLastWholeOne`. `TestTheLastWholeBackupIsSoundAtEveryStepOfTheNext` plans a restore and runs a deep check after every put and every deletion. `TestASavedBackupRestores` reads a bucket that the release wrote and mispruned.

**Cost.** One more object and two more rounds of calls for each backup. A group whose leader changes between its part and its pruning keeps its dead objects until the next backup.

**Also tried.** I first meant to do without a record, and derive wholeness from the manifests alone. Each group would then read every other group's manifests to prune, and each of those holds the whole timeline. That derivation remains only for backups with no record.
