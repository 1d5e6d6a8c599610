# The labels of the present stood still without control

**Found by** the tester with a record of clients' requests, a model.

**How it showed.** A meter changed feeder while control was down, and `latest` kept it on the old one.

**Cause.** The present was the time in the last view.

**Fix.** The router counts on from that by its monotonic clock.

**Test.** `TestLabelsOfThePresentMoveOnWhileControlIsDown`, seen failing without the fix.

**Cost.** None.
