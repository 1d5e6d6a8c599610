# A copy of a restoring cluster released that cluster's loan

**Found by** the tester of the operator's tools, a model. A copy of the disks ran at other addresses while a restore was still copying. It finished the copying under names of its own, and deleted the loans. The source's backups then pruned the objects, and the restored cluster lost its history.

**Cause.** A loan bears the cluster's id, which a copy shares. Its release was the one deletion that did not ask whether this site is the bucket's home.

**Fix.** Only the home releases a loan. A clone can be the home of a bucket of its own, so after a move of the bucket only site 0 does. Any other site keeps the loan, and logs the command that ends it.

`loans --release` still takes the word of whichever copy the operator names with `--url`, since that is the way out for a cluster that has moved.

**Test.** `TestOnlyTheBucketsHomeReleasesALoan`.

**Cost.** One listing before a release.
