# A longer hot retention opens no time

**Found by** the testers of a utility's work, of the path of a point and of edits, all models.

**It showed** after `settings --hot-retention` was raised. In the added time an import kept only summaries without a word, and writes were `too_old`. A day whose handover had been held up took neither for weeks.

**Cause.** Within seconds of its first point, a group made all the empty time before the retention cold. And time that was shut for a handover stayed shut when that was no longer due.

**Fix.** A group's first handover waits until a point, an import or a delete needs it. A handover is called off if the retention has grown during its upload. From format 4 the edit `reopen` opens its time again and voids the handovers in flight; until then writes there get a retryable refusal. Where time is cold already, `settings`, `import` and status say so.

**Still open.** One bound parts cold time from hot, so empty time stays cold once older history has been imported, or a later point has gone cold. Lowering that bound was considered and not built: known losses, the comparison of histories, the change feed and the backdated scheme all rely on its rising.

**A failed attempt at that.** An import made time cold only up to the end of the widest window of its rows. The known script then held, and so did the trials of imports.
But the backdated scheme is made once, and only for time that is cold. Twelve monthly files, oldest first, put 93% of their points into one of six groups, where each gets a sixth today. That is worse than a refusal that says why, so it was undone.
A fix must let backdated time be hot. A restore's losses, a rebuilt group's strays and the survey before the scheme all take such time to have only imported points.

**Tests.** `TestALongerHotRetentionOpensTimeThatNeverHadAPoint`, `TestALongerHotRetentionCallsOffAHandover`. `test/known/empty-time-after-an-import-stays-cold.py` shows what is open, and is expected to fail.

**Cost.** A group with no cold time that loses its majority declares the loss from the epoch, as in a cluster with no cold store. `import` asks for the status once.

**Closed since.** `settings` now [refuses such a max-age](../ask-first.md), and the script is in `test/fixed`, where it must hold.
