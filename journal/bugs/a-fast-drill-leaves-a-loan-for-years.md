# A drill with fast clocks leaves a loan for years

**Found by** the tester of the fixes to restores, a model. It came with [the loans](69-restore-from-a-running-cluster.md). **Open.**

**How it shows.** A drill whose clocks were two years ahead was thrown away half restored. Its loan runs for 17,030 hours, in which the source deletes none of those objects, expired or not. That costs room, and no point.

**Cause.** The borrower dates the loan, and the source believes it.

| Attempt | Why it failed |
|---|---|
| Date loans by the borrower's cluster time alone | A new cluster's time is that of its clocks, so nothing changed on real processes |
| Have the source replace a loan that is over 36 hours ahead by one of 30 | It mended the case, and was undone. Its tester, a model, made the source's clocks two days slow for 10 s. A sound loan was replaced by one that had lapsed, and what was borrowed was deleted |

Judging by cluster time would survive that case, but not slow clocks after a long stop. The source cannot tell whose clocks are wrong, and keeping too much is the safe mistake.

**Tests.** `TestASourcesSlowClocksEndNoLoan` fails with the second attempt. `test/known/fast-drill-leaves-a-loan-for-years.py` is expected to fail.
