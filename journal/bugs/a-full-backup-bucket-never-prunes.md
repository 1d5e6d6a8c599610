# A full bucket of backups could not be freed

**Found by** the tester of the fixes to restores, a model.

**How it showed.** Nightly backups filled their bucket. Every later `backup` failed and deleted nothing, even with `--keep 1s`.

**Cause.** [Pruning came only after a new whole backup](18-failing-backups-delete-the-last-whole-one.md), which needs room. So did the trial of the key and the two marks, with which each run began.

**Fix.** A leader whose object is refused prunes as the last whole backup would at that time. That keeps two whole ones at least, and takes only objects that the pruned manifests named. Nothing goes while a loss is known, of which the last record may not know.
The requests for parts now carry `keep`, from cluster format 2. A mark that is there is not put again, and a bucket with the cluster's backups may fail the trial's write.

**Tests.** `TestABackupFreesAFullBucketOfOutdatedOnes`, on real processes, and `TestABackupThatIsRefusedPrunesAsTheLastWholeOneWould`, which checks the bucket after each deletion. Both fail without the fix. The tester's script, with a small disk, passes too.

**Cost.** A run that fails can now delete backups that are past `--keep`. A run against a bucket that takes no writes fails after its `--patience`, and not at once.

**What is left.** A bucket that has no room for a third backup needs more room.

**A service that answers 403 when it is full** was still taken for one that refuses the key, at the trial's write. Now any failure of that write lets the run begin, if the key can list the bucket and read the mark of this cluster's backups.
This adds no way to delete: leaders already pruned on any refused object, and keep the last two whole backups and all within `--keep`.
The first test now runs with 403 too, and fails there without the fix. The script that showed it passes.
The cost is that a key which may delete and not write prunes as a full bucket does, and that the service's refusal ends the run only after `--patience`.
