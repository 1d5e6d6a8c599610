# Zeros and then a jump covered other time once cold

**Found by** the fixer of energy, a model.

**How it showed.** A bucket that began with zeros and then jumped had another `meters` in cold time.

**Cause.** One zero stood for all, and it had to be the last. The step to it could then pass `hold`.

**Fix.** The row ends where the register leaves 0.

**Test.** `TestZerosAndThenAJumpCoverTheSameTimeHotAndCold`.

**Cost.** One more row for such a bucket.
