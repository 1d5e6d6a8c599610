# `check-cold` passed a restored cluster whose borrowed segment was damaged

**Found by** a tester of the operator's tools, a model. Status said `cold_damaged` and sent the operator to `check-cold --deep`, which exited 0.

**Cause.** The check skipped every segment that was still in the source's bucket.

**Fix.** It lists and reads such a segment where it is, and names that bucket. A restore checks borrowed segments by the same code.

**Test.** `TestAClusterIsRestoredFromTheBucketOfOneThatStillBorrowed`.

**Cost.** While a cluster is restoring, the check needs a key that can read the source.
