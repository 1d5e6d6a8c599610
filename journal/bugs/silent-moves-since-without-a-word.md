# `wattshed query silent` left out a dead meter, and said nothing

**Found by** the tester of the clients, a model.

**How it showed.** A meter's last point lay just before `--since`, in the same cold bucket. As a table or CSV the answer lacked it, with no word on standard error. A Go program could not tell either.

**Cause.** The router moved `since` back to the bucket's start, and said so only in the prose of `warnings`, which the client does not read.

**Fix.** The answer also has the key `since`. The client gives it as `Extent.Since`, the command prints it, and a workbook lists it.

**Test.** `TestQuerySaysWhenSilentJudgedByAnEarlierTime` in `cmd/wattshed`, and `TestSilentSaysWhenItJudgesByTheStartOfAColdBucket` for the key. Both fail without the fix.

**Cost.** None.
