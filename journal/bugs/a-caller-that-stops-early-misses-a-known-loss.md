# Exports and Prometheus listings hid a known loss

**Found by** the tester of the clients and a tester who followed its leads, each, a model.

**How it showed.** An export exited 0 over a known loss, or was resumed after the points had come back and lacked them. A listing with a `limit` did not warn of the loss.

**Cause.** An answer told of a loss only after its last row. A full file and a full listing stop before that.

**Fix.** Both ask the answer for its losses when they stop. An export also asks before it makes its plan, and is refused if a group that it reads has declared a loss since.

**Test.** `TestAFullFileIsNotPutOverAKnownLoss` and `TestAListingThatStopsAtItsLimitTellsOfAKnownLoss`.

**Cost.** An export that spans the declaring or accepting of a loss in one of its groups must be made afresh, even if the loss lies outside its range.
