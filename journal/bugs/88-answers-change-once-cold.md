# Answers changed once their data was cold

**Found by** the testers of years of data and of stock clients (models). **Partly open.**

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `silent` dropped a meter that fell silent before `since`, in the same cold bucket | A summary does not say when in it a meter was heard | `since` moves back to the bucket's start for every group, and the answer says so, as it does for `from` | `TestSilentSaysWhenItJudgesByTheStartOfAColdBucket` |
| `series` listed fields that a meter never had | It assumed all | The last row gives the fields, and a meter that lacks a chosen one there is read in full | `TestOnlySeriesWithAPointAreListed` |
| A multipart form was ignored | Only URL-encoded ones were parsed | A body that is no form is refused | `TestABodyThatIsNoFormIsRefused` |

## A point on the edge

A point stamped exactly on a bucket's edge moves to the next PromQL window when it goes cold. The summary has no record of it, so nothing can mend cold data that exists. New data would need a second summary in each bucket, for its first
instant, in a new block format. Refusing every window that may have such a point would refuse all cold queries.

Such an answer now says so in `warnings`, which Prometheus's clients hand on, where it had a line in `infos`. A plain selector or another function that lost an edge's point said nothing at all, and warns too.
`TestAnAnswerThatChangesOnceItIsColdWarnsOrIsRefused` in `internal/server/promql` compares the tiers, and fails without that. Two older tests wanted no warning for whole cold buckets, and now want this one.
The cost is a warning on nearly every answer over cold buckets, also for meters that never report on an edge.

The tester of that change found one silent case: a point within a bucket's last millisecond, in a window that begins at that millisecond, for a plain selector or a function that is no figure of the summary.
That warns too, also where a later point makes it harmless (`TestASampleThatAWindowLosesAtItsStartWarns`). A review found that the two older tests had come to accept a part of a warning, or any text. They now want the whole list.

The second summary was twice weighed and not built, for fear that it would double the history of meters that report on round times, and that every reader, merge and check would have to fold the pair. Neither held.

**Fix.** Under cluster format 2 a bucket is stored as its edge and its rest, in version 3 of the block format (`block/edges.go`). They are ordinary rows, told apart by the nanoseconds of their times, so merges, cuts, backups and checks needed no change.
The cold tier adds the pair up for any reader that does not ask for the parts. PromQL asks, and gets the edge as a point. So whole windows are exact and warn of nothing, and a plain selector at an edge gives the point itself.
That also mends a meter that reports each quarter of an hour, whose graph at such steps was empty once cold.

**Tests.** `TestAPointOnABucketsEdgeStaysInItsWindowOnceItIsCold` in `internal/server/promql` compares the tiers, and fails without it. `TestThePartsOfBucketsAddUpInEveryReadAndBesideWholeOnes` in `internal/storage/block` covers the format.
An older test caught the first version counting a bucket in the next step for a router that does not ask for parts.

**Cost.** With three random walks and 20 points a bucket, a meter that reports on the edge takes 9.8 bytes a bucket, where it took 7.3, and reading its whole buckets takes about 0.5 µs each, where it took 0.1. One that is never on an edge, or only on edges, takes what it did.
`check-cold` and `rows_scanned` count both rows. The mean that a plain selector shows leaves out the edge.

**Open.** What went cold under format 1 has no record of its edges. Points at 0 s and 1 s give the same summary as points at 1 s and 2 s, so no reader can be exact, and refusing would put all that history out of PromQL's reach.
Such an answer still warns, and `test/fixed/promql-window-changes-its-answer-when-it-goes-cold.py` shows it. So does one with `offset 1ms`, which is kept for that history, and is exact only for stamps in whole milliseconds.
