# A restore without a loan loses what its source expires

**Open.** It is what [an earlier fix](69-restore-from-a-running-cluster.md) leaves.

**How it shows.** A cluster is restored with `--without-loan`, or its loan is released early. The old cluster is started again, and expires history that the new one has yet to copy. Reads of that time fail.

**Why no fix exists.** No code was tried.

- The source's bucket is all that the two clusters share, and without a loan the restore leaves nothing in it. So the old cluster sees the same with a restore as without one, and without one it must expire its data.
- The new cluster cannot copy an object after that, and the deletion may come at any moment after the restore begins. No order or speed of copying excludes it.

A `restore` that returned only once all was copied would pass the script, which starts the old cluster afterwards. It would not help if that starts sooner.

**Test.** `test/known/long/restore-without-a-loan-loses-what-its-source-expires.py` is expected to fail. It holds with `TRIGGER=0`, which takes a loan.

**Closed since.** Such a restore now [waits until all is copied](../ask-first.md), and the script is in `test/fixed`, where it must hold.
