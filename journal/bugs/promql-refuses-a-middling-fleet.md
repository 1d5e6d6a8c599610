# PromQL refused a middling fleet

**Found by** the tester of reads, a model.

**How it showed.** A chart was refused for 3,000 meters and answered for 9,000. A fleet's sum was refused if a matcher left meters out.

**Cause.** Only the loader's refusals led to evaluation in batches, and not the engine's. Four aggregates were never batched, on the assumption that stores pool them.

**Fix.** Either refusal leads to batches, and those aggregates are batched too if nothing else helps.

**Test.** `TestAChartOfAFleetIsAnsweredWhicheverLimitItFirstMeets`, seen failing without the fix.

**Cost.** A query that is too large may be tried three times.
