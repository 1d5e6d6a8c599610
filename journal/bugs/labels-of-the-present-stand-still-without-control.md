# The labels of the present stood still without control

**Found by** the tester with a record of clients' requests, a model.

**How it showed.** A meter changed feeder while control was down, and `latest` kept it on the old one.

**Cause.** The present was the time in the last view.

**Fix.** The router counts on from that by its monotonic clock. The tester of that fix, a model, restarted the router during the outage, which lost the count. So it also goes by the stores' pledges, which keep up with the present.

**Test.** `TestLabelsOfThePresentMoveOnWhileControlIsDown` and `TestARouterThatStartedWithoutControlTakesThePresentFromThePledges`, seen failing without the fix.

**Cost.** None.
