# A true wrap after a quiet day is dropped

**Found by** a tester of the fixes to energy, a model. It is open.

**How it shows.** A register that is read daily counts 40 kWh, and then 240 as it wraps. That day gives 0 with no mark, since its break counts in the next. `c330190e` is right.

**Cause.** Since `7dc19f8c`, a wide wrap is told from a new meter by the pace of the one step before it.

**Test.** `test/known/true-wrap-after-a-quiet-day-is-dropped.py`, which is expected to fail.
