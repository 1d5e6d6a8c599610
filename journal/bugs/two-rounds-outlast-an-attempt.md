# Writes of two rounds outlasted a router's attempt

**Found by** the tester of the core, a model. It came with [anchored writes](04-last-write-is-overwritten.md) and the lists of refused lines, which each add a second round.

**How it showed.** With syncs of 260 ms and one dead store, 4 to 5% of requests got 503. With no dead store and 5% of lines in conflict, a fifth did. The second release refused none.

**Cause.** Such a write takes up to four syncs, which was just over an attempt's 1.1 s. The router sent it again, and a conflict after an unanswered attempt is `unavailable`. The [rule for slow leaders](72-slow-syncs-elect-no-leader.md) began only after a write had failed, and ended at the next quick answer.

**Fix.** An attempt may take five times as long as the group's last successful one, within the write's own time.

**Tried.** A cap of twice the usual time, to leave some for another leader, refused writes at 480 ms that had passed before. Answering without the second round would have given up safety for time.

**Cost.** If a group's last write took over 0.45 s and its leader then falls silent, writes may be refused until control has noticed, for about 3 s.

**Test.** `TestWritesOfTwoRoundsOutlastAnAttemptAndAreStillStored` fails without the fix at syncs of 280, 320 and 360 ms.
