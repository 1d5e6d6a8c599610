# Labels are empty after a group loses its disks and its manifests

**Found by** the fixer of restores, a model, as what [an earlier fix](a-restored-group-that-is-rebuilt-forgets-its-labels.md) leaves. A reader of the journal, a model, showed it on real processes. It is open, and no fix was tried.

**How it shows.** All stores come back empty, and the bucket has lost the first group's manifests. After `recover`, `/v1/labels` gives version 0 with no rows, and says `complete`. With the manifests it gives the labels.

**Cause.** Only that group's catalog and manifests record an import of labels. Its known loss covers only points.

**What a fix needs.** Control would keep the labels' version, or the rebuilt group would look for their file in the bucket. Reads by label could then fail until the labels are imported again.

**Test.** `test/known/labels-are-empty-after-a-group-loses-its-disks-and-manifests.py`, which is expected to fail.
