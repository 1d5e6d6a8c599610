# An import was cut inside a bucket that then went cold

**Found by** the tester of edits, and a tester who followed that lead. Both are models.

**How it showed.** A day went cold between two requests of `import --replace`. It said that 69,120 rows were stored, and the cluster had 69,116. A plain import that had been stopped refused its own rows in every later run.

**Cause.** The command and the router both ended a batch after any strip. The first part of a bucket was stored as hot, and went cold. The rest was then judged as if it were the whole bucket.

**Fix.** Requests and calls end only between a meter's buckets. A program may still cut one, so a leader keeps a copy of a piece's hot points, and judges them together with the staged rest.
If that copy is gone, as after a change of leader, the [stamps](a-replace-drops-a-cold-reading-that-it-does-not-name.md) show that the second part lacks the first, and it is refused.
A replace with the whole bucket mends that, and any bucket that the bug has left short.

**Rejected.** Keeping a day hot while an edit runs would outlast a leader. But a stopped import runs for another hour, and overlapping ones could keep a day hot for ever.

**Left open.** A piece that is sent again after its bucket has gone cold may get a `conflict` for a row that it stored as hot, if the bucket also has readings that the piece lacks. The summary cannot show whether it has that row, and the refusal now says so.
Accepting the rows that were not staged the first time looks like a cure, but one of them may have been refused as hot, and would then pass for stored. Only the sender has both answers. A cure needs `points` to say which rows it staged, and the command to keep that.

**Tests.** `TestNoRequestEndsWithinAMetersBucket`, `TestNoCallEndsWithinAMetersBucket`, `TestABucketThatGoesColdBetweenTwoRequestsIsJudgedWhole`, and the case "the earlier part" of `TestACorrectionDropsNoReadingThatItDoesNotName`.

**Cost.** One strip of each request and call is coded again, and a leader writes an import's hot points to one more file, with no sync.
