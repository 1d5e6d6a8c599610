# A restored cluster cut over below its own points

**Found by** the second tester of the operator's tools, a model. With clocks 30 s behind, or points that the source had taken ahead, a move hid restored points from complete answers. Sending them again stored them twice.

**Cause.** The bucket had no horizon, so the new cluster's began at its own clocks.

**Fix.** A manifest has the view's horizon, and the restored cluster commits the highest with its timeline. It is raised to the end of the last restored block, which covers the release's manifests and points that were placed by pledges.

**Test.** `TestARestoredClusterKeepsItsSourcesHorizonAndRevocations`, and `TestASavedBackupRestores` for a backup with no horizon.

**Cost.** On slow clocks, scheme changes take effect only once those have reached the source's horizon.
