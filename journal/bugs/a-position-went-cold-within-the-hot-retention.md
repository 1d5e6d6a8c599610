# A consumer's position went cold within the hot retention

**Found by** the tester of the path of a point, a model.

**How it showed.** With a late window of 20 s and a hot retention of 40 s, a consumer that had been away for 36 s got a 410.

**Cause.** The newest position is a late window old, but time went cold at most 15 minutes after the retention had passed.

**Fix, in part.** That lag now covers the feed's delay, though still only up to an eighth of the hot retention and a 32nd of the cold one. So the promise holds for a late window of up to a ninth of the first, and a 34th of the second.

**Tried.** Without those bounds the report's own settings hold too. But where the late window equals the hot retention, as in many tests, data then stays hot twice as long.
Two tests require it to be cold sooner, and at least ten more failed, which seem to time their faults by it. That was undone.

**Second fix.** With a late window of a minute or more, the lag has no such bounds, and the metric of tiering lag leaves it out. Lifting them for shorter windows was tried again: the script held, but at least
seven tests failed, among them fault tests that time their faults by it. So the bug remains there: `test/known/feed-consumer-away-under-the-hot-retention-gets-410.py` is expected to fail.

**Third attempt.** The lag began with a cluster's first answer of the feed, which told control (commit `cc53afcf`, removed by the next). The script held, and the simulator's tests passed at their plain size.
But the fault tests follow the feed too, so their time went cold a late window later. On the same 34 seeds, imports stored 177 lines in pieces with cold points, against 400. The fault run's data would stay hot for 21 s and not 12, though it times the end of its damage by the hot retention.
Making up for that means changing those tests' timing. The bug needs a late window of under a minute with a hot retention of under 9 minutes, or a cold one of under 34, and gives a refusal and no wrong answer.

**Test.** `TestTheNewestPositionOfTheFeedStaysHotForTheHotRetention`.

**Cost.** Data goes cold and expires 30 s later on the defaults. A long late window keeps data hot for as much longer.
