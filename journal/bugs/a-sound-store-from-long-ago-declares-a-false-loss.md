# A sound store that missed over 1,024 leaders declared a false loss

**Found by** the fixer of false losses, a model.

**How it showed.** The store returned on its own disk, and its points that had gone cold meanwhile were declared lost.

**Cause.** The group's lineage had dropped the copy's leaderships, so nothing could show that the log held its entries.

**Fix.** From cluster format 4, a data group's checkpoint keeps the dropped leaderships in a file. The leader answers a copy with those around its last entry.

**Tests.** `TestAStoreThatMissedMoreLeadersThanALineageListsShowsNoLoss` and `TestCheckpointsKeepTheLeadershipsThatALineageDrops`. The first fails without the fix. The script on real processes was too slow to rerun. A variant with five replicas, which moved the lead by `maintenance`, held after 1,030 changes; its one run without the fix failed in its set-up.

**Cost.** About 100 bytes for each dropped leadership, and a checkpoint at least every 32 leaderships.

**What is left.** Leaderships that were dropped before format 4 stay unknown. So do those of a lone replica whose file is damaged, and those that a replica dropped before its next checkpoint.
