# A drill's objects keep a delete `purging`

**Open.** It is the price of [keeping another history's objects](a-timer-makes-a-drill-the-cluster.md).

**How it shows.** Copies of a cluster's disks run on its bucket, and stop. A later delete in the original stays `purging` until the copy's objects expire or an operator removes them.

**Cause.** Those objects may have the erased values, so the delete is not done. They are also another history's only copy of its cold data, so the sweep keeps them.

**Failed attempt.** In a group with an erasure, the sweep deleted such objects after the wait for rivals. In the bug's script the delete was then `done`.
But the copy was started again, and its read of meters that nobody had deleted got a 503 for a missing object. Without the change it gave all 140 rows.
Nothing in the bucket tells a drill that has ended from a history that someone still needs.

**Not tried.** Writing those objects again without the meter. The other history's catalog, on disks that this cluster cannot reach, has their sizes and counts, so it would take them for damaged.

**Test.** `test/known/long/delete-stays-purging-after-a-drill.py` is expected to fail.
