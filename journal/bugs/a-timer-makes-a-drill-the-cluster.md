# A timer made a drill the cluster

**Found by** the tester of proofs and of the listed exceptions, a model. Part of it was listed as outside the promises.

**How it showed.** Copies of a stopped cluster's disks ran at other addresses on its bucket. With a short cold retention they deleted all its history within a minute. Without one, they deleted its copies of hot blocks after the wait for rivals.

**Cause.** A copy took a quiet wait for proof that the cluster had moved. That wait even followed the copy's own retention.

**Fix.** The bucket has a home, which is the site where the cluster was formed until `wattshed sites --home` names another. A process at any other site deletes only what it has uploaded itself, as every process does during the wait. That also holds the old hosts of a cluster that has moved.
The word is an object in the bucket, since a copy of the disks would carry along anything in the view.

**Not taken.** Sparing objects by the revision at which the site changed, as [the first fix](drill-deletes-a-silent-originals-history.md) did. It misses what the original wrote after the copy was made, and old hosts change no site.

**Test.** `TestACopyDeletesNothingOfASilentHomeWhateverItsRetention`. The tests and the trial that move a cluster now name its home.

**Cost.** A cluster that has moved, also under an earlier release, frees no older object until an operator says so. Status asks for that after the wait. Each group lists one more prefix in each beat.

**What is left.** A copy at the home's own addresses is the cluster, for all that anyone can tell.

With the operator's word, the former site's segments no longer stay until they expire. They had kept a delete `purging` for as long.
