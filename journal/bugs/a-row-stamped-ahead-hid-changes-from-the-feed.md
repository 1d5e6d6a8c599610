# One row that was stamped ahead hid its group's changes from the feed

**Found by** the tester of the record of requests, a model.

**How it showed.** An import stored one row an hour ahead, or a year ahead under wrong clocks. Complete answers of the feed then lacked that group's late readings, corrections and deletes until that time.

**Cause.** One number did two jobs. The posted time orders annexes and keeps each until its rows are cold, so it rises and lies above every timestamp. The feed went by it too, and so did the time up to which a restore claims to have late points.

**Fix.** Postings, erasures and notices have a date beside it, which follows cluster time. Only the row that is ahead waits, since the value that it corrects comes at its timestamp. A group's first posting with a date brings back what an earlier release had carried ahead.

I first meant to keep one number, and let annexes go out of order. That could not have mended a group whose number is already a year ahead.

**Test.** `TestARowThatIsStampedAheadHoldsUpNoOtherChange` and `TestTheFirstDateBringsBackWhatWasPostedAhead`.

**Cost.** A new kind of entry, of 16 bytes more.

**What remains.** The annexes that follow such a row use disk until its timestamp is cold. They [hold up no delete](a-row-stamped-ahead-held-up-a-purge.md).
