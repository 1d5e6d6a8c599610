# A zero after an estimated flow made a report of energy panic

**Found by** the fixer of energy, a model, with flows from the code of `c330190e`. It was not tried on a cluster.

**Cause.** The zero ended a run, and the check for zeros in a row then looked at the last reading of the new, empty one.

**Fix.** The doubt lasts through a zero that begins a run.

**Test.** `TestAZeroMayBeginARunAfterAnEarlierReleasesFlow`.

**Cost.** None.
