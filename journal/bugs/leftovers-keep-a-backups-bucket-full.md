# Leftovers keep a backup's bucket full

**Found by** the tester of the fixes to backups, a model.

**How it showed.** Every backup failed for want of room, with `--keep 1s` too, though the whole backups that were left took under half of the bucket. None of them was lost.

**Causes.**

- Backups that fail while a group is away leave the other groups' parts. Those rank after the last whole backup, and go only once another is whole.
- Making room deletes the manifests first, and holds the list of their objects in memory. A leader that restarts in between never finds those objects again.

**Open.** `test/known/failed-backups-fill-a-bucket-for-good.py` and `test/known/interrupted-pruning-never-frees-a-full-bucket.py` show them. No fix was tried.
Both need objects to be deleted that no pruned manifest names, while a backup is under way that may count on any of them.
