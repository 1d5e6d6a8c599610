# Labels are empty after a group loses its disks and its manifests

**Found by** the fixer of restores, a model, as what [an earlier fix](a-restored-group-that-is-rebuilt-forgets-its-labels.md) leaves. A reader of the journal, a model, showed it on real processes.

**How it showed.** All stores came back empty, and the bucket had lost the first group's manifests. After `recover`, `/v1/labels` gave version 0 with no rows, and said `complete`.

**Cause.** Only that group's catalog and manifests record an import of labels. Its known loss covers only points.

**Fix.** A rebuilt first group that has no labels, and finds no later manifest, lists its folder. If the lost history left a file of labels there, the group records a damaged file that names no object.
Reads by label then fail, and status asks for `labels import --replace`, as for other lost labels. A cluster that never had labels has no such file, and declares nothing.
The file that was found is not served, since only a manifest could tell whether its import was committed, and was the last.

**Test.** `TestAGroupWithNoDiskAndNoManifestDeclaresItsLabelsLostIfItHadAny`, with and without labels. The script that showed the bug now gets a 503.

**Cost.** One listing of the folder in such a rebuilding. The fix needs cluster format 4. A first import that failed, and whose file is not yet swept, also counts as lost labels.

**What is left.** If the bucket has lost the file of labels too, nothing shows that there were any, and they are still empty and `complete`. `test/known/labels-are-empty-after-a-group-loses-its-disks-and-folder.py` shows that with this fix in place, and is expected to fail.
Control would have to keep the labels' version, which takes a new field in the stores' reports and in the view. That was not written, since no tester was left for a change of protocol.
By the code, the fix also does not notice an import whose manifests are lost while an earlier manifest, or a stale copy with older labels, survives. That was not run.
