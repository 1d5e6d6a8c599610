# An import was in conflict with its own hot rows

**Found by** the simulator, and by the tester of the fixes to edits, a model.

**How it showed.** A request stored hot rows, and their bucket went cold before it was repeated, or before the next request brought the rest. The commit called the rows a `conflict`, though they were stored.
After about 1,000 hot pieces, every cold import got a 507.

**Cause.** [The earlier fix](an-import-is-cut-inside-a-bucket-that-goes-cold.md) relied on a copy that only the leader had. A refusal also covered the whole bucket, rows that stood included.
No commit ended a piece that had only such copies, so they filled the store's slots.

**Fix.** A commit reads the edit's hot rows from the annexes, which every replica has and which keep the edit's number. No refusal names a row that stands. An edit that outlasts those annexes may complete any bucket
whose summary is that of some of its points. Copies give way to whatever needs room. The checker had been told to overlook such conflicts, and is strict again.

It then found that a bucket which expired between two requests was called a `conflict`. That is now `too_old`.

**Second fix.** Seeds 10500000013 and 10250000009 showed two more ways. A commit looked only at postings since the edit's live time, but they are dated by cluster time, which lags after a stop. It now looks at all.
And once the annexes had gone, a refusal spanned the bucket, with the rows that the piece had stored. It now names each refused point alone. `TestNoRefusalCoversAHotRowOfItsOwnPiece` has both.

**Rejected.** Letting every import complete a bucket would change the rule that another summary is a conflict. Asking for the piece again after a change of leader needs a log entry for each piece,
and would still refuse a repeated correction.

**What remains.** If a program cuts a bucket, the leader changes, and the first part was a repeat or is older than the hot retention, the rest is a `conflict`. Nothing is lost.
`TestABucketThatBeganWithARepeatIsCompletedUnderANewLeader` and `TestAReplaceThatOutlastsTheHotRetentionIsCompletedUnderANewLeader` show it, and are expected to fail.

**Failed attempt at that.** A repeat writes nothing to the log, so a new leader cannot tell this piece from one that sent only the rest, which must be refused. An import therefore posted its repeats too, under its own number.
That test's commit was then accepted. But an annex keeps one edit's number for a point, so the repeat took the point from the import that had stored it. In a new trial that first import then got the `conflict`, which it does not get today.
A repeated import would also write all its hot points again. A fix needs a record of each piece in the log.

**Tests.** `TestAnEditIsNeverInConflictWithWhatItStoredAsHot`, `TestHotPiecesLeaveRoomForColdOnes`, `TestABucketThatExpiresBetweenTwoRequestsIsTooOld`.

**Cost.** A commit scans those annexes that have some of its time. Mostly there is none.
