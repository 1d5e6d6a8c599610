# A discarded drill keeps its loan

**Open.** It is the price of [loans](69-restore-from-a-running-cluster.md) that never lapse.

**How it shows.** A drill is thrown away half restored. Its loan stays in the source until an operator abandons it, and so do the objects that it names. That costs room, and no point.

**Cause.** Only the borrower or an operator ends a loan.

**Failed attempt.** The source's sweep deleted a folder's loans once all the data that they name had passed its retention. The bug's script then held.
But `restore-without-a-loan-loses-what-its-source-expires.py` with `TRIGGER=0`, which takes a loan, then failed: a restored cluster with a longer retention could not read its 9,600 points. It holds without the change.

**Why no fix is safe.** To the source, a discarded drill and a restored cluster that is down or cut off are the same: a loan, and then silence. The first needs the loan ended, and the second needs it kept.
The borrower's own retention would be no bound either, since it can be raised where the source does not see it.

**Test.** `test/known/long/discarded-drill-keeps-its-loan.py` is expected to fail.
