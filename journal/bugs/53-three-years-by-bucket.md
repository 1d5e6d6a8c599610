# Three years by 5 minutes were refused, under the stated limit

**Found by** the tester of the engine (a model). The other two parts of this row have their own entry.

**Cause.** A step of three fields takes 472 bytes, so 128 MiB ended at about 250,000 steps, where the manual said 400,000.

**Fix.** A query may take 240 MiB, which is one token's share of the pool for large queries. The pool is no larger.

**Test.** `TestThreeYearsByFiveMinutesFitAQuerysMemory`.
