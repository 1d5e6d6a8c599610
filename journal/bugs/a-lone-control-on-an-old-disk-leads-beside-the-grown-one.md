# A lone control on an old disk leads beside the grown one

**Found by** a review of the cases that the promises leave out, by a model. A tester, also a model, lost no point by it in five runs.

**How it showed.** A control that began as one node was put back together with its first `--control` flag, and reached no node that knew better. It read in the cold store that it had grown, and marked reads as `unverified`. But it went on renewing the horizon and making schemes beside the real control.

**Cause.** The record of orders was read only once the leader was issuing, and its growth counted as any other order in doubt.

**Fix.** A lone member reads the record before its first renewal. If that shows growth, it commits only the doubt and then issues nothing. It stands aside once a node shows it the newer view, and `recover --control` ends the wait if the others are lost.
Waiting with no commit at all would have been simpler, but the nodes on its side would then answer with no doubt.

**Left.** It still leads if it cannot read the record when it starts. Waiting for that would stop every lone control whose cold store is away.

**Test.** `TestALoneControlThatIsPutBackWithItsFlagLearnsFromTheColdStoreThatItHasGrown`, with a planted bug.

**Cost.** A lone control that starts reads the record first. That takes up to 4 s if the cold store hangs.
