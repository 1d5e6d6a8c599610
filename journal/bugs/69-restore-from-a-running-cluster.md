# A restore from a running cluster lost its history

**Found by** the tester of years of data, a model. `restore` exited 0. The source then merged its segments and deleted the inputs, and all 9,700 points answered 503.

**Cause.** A restored cluster borrows objects by name, and nothing told it that their owner was alive.

**Fix.** A cluster with data puts a manifest at least once a beat. `restore` waits until a beat and a quarter has passed since the newest, and refuses if another appears. It looks once more when the cluster has formed.

**Test.** `TestTheBucketOfARunningClusterIsToldFromThatOfALostOne`.

**Cost.** At the defaults, a restore from the cold store starts no sooner than about 6 minutes after the last manifest. A source that is started again later can still delete what has not been copied.

**Also tried.** I considered following the source's merges. A merged segment can span time that the restored group holds as hot blocks, so the two would have to be cut apart.

**Open.** `test/known/old-cluster-that-starts-again-takes-a-restores-source-away.py` shows the source that is started again. It is expected to fail.
