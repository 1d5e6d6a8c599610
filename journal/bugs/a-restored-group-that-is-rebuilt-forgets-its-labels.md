# A restored group that is rebuilt forgets its labels

**Found by** a tester of the fixes, a model. `c330190e` has it too.

**How it showed.** A restored cluster lost all disks of its first group before that had put a manifest. After `recover`, the labels were empty and `complete`, and reads by label were short in silence.

**Cause.** A group with no copy drops its origin, and took labels only from a manifest in its own bucket. The known loss covers only points.

**Fix.** A restore leaves the record of the source's file of labels in the group's part of the view. A rebuilt group that finds no manifest takes that file, which its loan has kept, and copies it as after the restore.
Once the loan has ended, the labels may have changed. The file then counts as missing, so reads by label fail and status asks for `labels import --replace`.

**Test.** `TestARestoredGroupWithNoDiskAndNoManifestKeepsItsLabelsOrSaysSo`. Its first form passed without the fix, since uploads that were on their way put manifests after the disks were lost.

**Cost, and what is left.** About 200 bytes in the view, from cluster format 4. A cluster that an earlier release restored has no such record, nor has one whose labels were only imported. If the group's disks and all its manifests are lost together, [a later fix](labels-are-empty-after-a-group-loses-its-disks-and-manifests.md) declares their labels lost, as long as the bucket has a file of them.
