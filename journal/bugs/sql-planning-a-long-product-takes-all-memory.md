# Planning a long product took all memory

**Found by** the tester of clients, a model.

**How it showed.** `sum(voltage * 1 * 1 …)` with 30 factors ended at the memory limit before it had read a row.

**Cause.** To learn which side of a product adds up, the planner took the left side apart as a trial, and then again in earnest. Each factor doubled the work.

**Fix.** It keeps the trial's result, so each side is visited once.

**Test.** `TestExplainShowsWhatIsPushed` has 100 factors.
