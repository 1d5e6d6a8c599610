# A drill deleted the history of an original that was silent

**Found by** the review of what the manual admits (a model). It had only been reasoned about.

**How it showed.** In the cold tier's rig, a copy of a group ran on the same bucket while the original was stopped. It merged the segments that both had, and after the wait for rivals deleted them. They were the original's only copy.

**Cause.** A copy cannot tell that it is one, and took silence for proof that the cluster had moved.

**Fix.** It does know that its site has changed. The catalog notes the revision of that moment, and segments from before it go only when their own time expires.

**Test.** `TestACopyDeletesNoHistoryOfAnOriginalThatIsSilentForLong`.

**Cost.** A cluster that has moved keeps up to a merge window of segments twice, which is 32 days' worth, until they expire. The catalog has a new key, from cluster format 2.

**What is left.** A copy with a shorter cold retention still expires those segments, or a cluster that has moved could never shorten its own. One at the original's addresses is the original, for all that anyone can tell.
The original's copies of hot blocks can go too, and it uploads them again.

The tester of this fix, a model, found three holes.

- A segment that was being uploaded when the disks were copied lay above the cold bound, by which the first version went, and was deleted. Now the revision alone counts (`TestACopyDeletesNoSegmentThatItsOriginalWasUploading`).
- If a group of the original was down, the drill deleted all its manifests. A restore then called the group empty, and reads were complete. It now declares the group lost, and `check-cold` names it (`TestARestoreDeclaresAGroupOfWhichADrillLeftNoManifest`).
  Sparing the manifests was not taken: once the lineage had forgotten their writers, a cluster that had moved would take them for a rival's.
- A restore of a lost original lacks the hot blocks whose copies the drill has deleted, and declares that. Sparing those would keep a moved cluster's full resolution for the whole cold retention. It stays an exception in the promises, as in the release.

Both tests fail without their fixes.

The old hosts of a cluster that has moved have changed no site, so they still delete what they merge, as a further tester showed. That too stays within the release's exception.
