# A bill left out readings that were newer than the router's view

**Found by** the tester of answers, a model.

**How it showed.** After a pause of 10 s, a router gave no row for half an hour that had 30 kWh, and no mark beside a fall. With control and one other store down, every router did.

**Cause.** The view's horizon was taken for the end of all readings. That shortened the range so that nothing confirmed the view.

**Fix.** Energy first confirms its view for all of its meters' time. A search that reaches the horizon then goes on to the end of time. If neither control nor the meters' stores confirm it, the answer is `estimated` and warns. See [the design](../an-answer-has-one-moment.md).

**Test.** `TestEnergyOfAWokenRouterHasTheNewestReadingsAndKind`.

**Cost.** Energy of the past makes one round to control, as a read of the present does.
