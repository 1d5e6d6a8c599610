# `up` formed an empty cluster in the place of an interrupted restore

**Found by** the tester of the fixes to restores, a model.

**How it showed.** `up --restore-from` failed or was interrupted, and `up` was run on the folder to resume it. It said that the cluster was up, with no points.

**Cause.** A folder that was not formed took its source from the latest command line, even if that had none.

**Fix.** `up` refuses such a folder without `--restore-from`, and names the source. It also takes `--site`, which a refusal of the restore asks for and which it lacked.

**Test.** `TestUpDoesNotForgetARestoreThatHasNotFinished`, which fails without the fix.

**A trap.** The test first ran `up` within its own process. `up` starts its nodes from its own program, so each node ran the test again.
