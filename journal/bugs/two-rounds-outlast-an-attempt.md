# Writes of two rounds outlasted a router's attempt

**Found by** the tester of the core, a model. It came with [anchored writes](04-last-write-is-overwritten.md) and the lists of refused lines, which each add a second round.

**How it showed.** With syncs of 260 ms and one dead store, 4 to 5% of requests got 503. With no dead store and 5% of lines in conflict, a fifth did. The second release refused none.

**Cause.** Such a write takes up to four syncs, which was just over an attempt's 1.1 s. The router sent it again, and a conflict after an unanswered attempt is `unavailable`. The [rule for slow leaders](72-slow-syncs-elect-no-leader.md) began only after a write had failed, and ended at the next quick answer.

**Fix.** An attempt may take five times as long as the group's last successful one, within the write's own time. Beyond its usual time, the store must say every 0.2 s that it still leads and would take a write.

**Tried.** A cap of twice the usual time, to leave some for another leader, refused writes at 480 ms that had passed before. Answering without the second round would have given up safety for time.

The first version asked the store nothing. Its tester, a model, showed that one slow sync, however long ago, then let a paused store take all of a write's time (`TestOneSlowWriteBuysAStoreThatThenFreezesNoTime`).

**Cost.** After a slow write, a silent leader holds the next up to 0.2 s longer. A write with conflicts that is under way when syncs turn slow can still get a 503.
That is a retryable outcome, and the promise to refuse no write covers only one failed node or a rolling restart.

**Test.** `TestWritesOfTwoRoundsOutlastAnAttemptAndAreStillStored` fails without the fix at syncs of 280, 320 and 360 ms.
