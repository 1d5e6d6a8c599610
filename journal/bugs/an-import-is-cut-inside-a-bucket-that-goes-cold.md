# An import was cut inside a bucket that then went cold

**Found by** the tester of edits, and a tester who followed that lead. Both are models.

**How it showed.** A day went cold between two requests of `import --replace`. It said that 69,120 rows were stored, and the cluster had 69,116. A plain import that had been stopped refused its own rows in every later run.

**Cause.** The command and the router both ended a batch after any strip. The first part of a bucket was stored as hot, and went cold. The rest was then judged as if it were the whole bucket.

**Fix.** Requests and calls end only between a meter's buckets. A program may still cut one, so a leader keeps a copy of a piece's hot points, and judges them together with the staged rest.
If that copy is gone, as after a change of leader, the [stamps](a-replace-drops-a-cold-reading-that-it-does-not-name.md) show that the second part lacks the first, and it is refused.
A replace with the whole bucket mends that, and any bucket that the bug has left short.

**Rejected.** Keeping a day hot while an edit runs would outlast a leader. But a stopped import runs for another hour, and overlapping ones could keep a day hot for ever.

**A piece that is sent again** after its bucket had gone cold could get a `conflict` for a row that it had stored as hot, if the bucket also had readings that the piece lacked. The summary cannot show whether it has that row, and the annexes lack repeats and do not last.
Accepting the rows that were not staged the first time looks like a cure, but one of them may have been refused as hot, and would then pass for stored. Only the sender has both answers, and it threw the first away.
So `points` now names its `accepted_rows`, and the command and `ImportLines` leave those out of later attempts. Subtracting them from the commit's refusals was rejected, since a group only counts those beyond 10,000.
The price: if a bucket is split between two requests, goes cold between them, and its first part is in no annex of a new leader, the command's second part is refused where it used to be completed. That refusal is true, and running the command again mends it.
A row that no answer has accepted, or that another run brings, is still judged by its bucket's summary, and the refusal says that the bucket may have it.

**Tests.** `TestAPieceThatIsSentAgainIsNotRefusedTheRowsThatItHasStored`, `TestAPieceThatIsSentAgainLateIsNotRefusedItsStoredPoints`, `TestImportLinesLeavesOutWhatALostAttemptHasStored`, `TestNoRequestEndsWithinAMetersBucket`, `TestNoCallEndsWithinAMetersBucket`, `TestABucketThatGoesColdBetweenTwoRequestsIsJudgedWhole`, and the case "the earlier part" of `TestACorrectionDropsNoReadingThatItDoesNotName`.

**Cost.** One strip of each request and call is coded again, and a leader writes an import's hot points to one more file, with no sync.
