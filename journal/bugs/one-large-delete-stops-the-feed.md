# One large delete gave the change feed a 400 for good

**Found by** the tester of edits, a model.

**How it showed.** After a delete of 150,000 meters in a cluster with imported history, the feed of all meters needed "more than its 240 MiB" at every span, down to a second.

**Cause.** The router held all of an answer's ranges before its first row. It cuts each erased meter into a range for each partition, and nothing bounded those. A delete is posted at one instant, so no shorter question exists.

**Fix.** The router holds the ranges of only some ids at a time, about 8 MiB of them. When a set grows past that, it gives up its later half, and the next set begins there.
The first set is fetched before the rows, and the others while the list is sent. A failure then ends the answer as incomplete. No message changes, so stores of the last release serve it too.
Single meters are no longer joined into wider ranges. A store passes over at most one set's notices for each page, where it passed over all earlier ones.

**Tests.** `TestTheFeedTellsOfMoreErasuresThanItsRouterHasMemoryFor` and `TestAFeedWhoseLaterRangesCannotBeReadIsNotComplete`.
The first replaces a test that twelve such answers fill a router, which is no longer so. It asks a router of 256 MiB for more than that can hold.

**Cost.** A group is asked again for its part of a set that has been narrowed. A table counts the ranges for its header, so it fetches the later sets more than once.
With imported history, on busy cores, 750,000 erased meters took a router 116 s and 84 MiB. Finding a group's time once for each stretch of ids, and a cheaper order, then took 300,000 from 61 s to 25.
So many millions of meters that are erased within one span need a longer `timeout`.
