# A deaf leader of control fails a read

**Found by** the tester who checked the last record, a model. `0e7b62a` has it too.

**How it showed.** The store that led control stopped getting calls, while its own still went out. In 6 of 12 such cuts, a read that ended beyond the horizon got a 503 after 3 s. The next try worked.

**Cause,** read in the code and not proved. A read gives the timeline 3 s. Pledges need the deaf store, and finding control's new leader takes about that long.

**Fix.** Such a leader now [gives way](../giving-way.md) within a second, and a read asks control and the pledges side by side. `TestReadsOfThePresentGoOnWhenTheStoreThatLeadsControlHalfFails` checks it.
