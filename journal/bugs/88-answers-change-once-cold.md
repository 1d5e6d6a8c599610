# Answers changed once their data was cold

**Found by** the testers of years of data and of stock clients (models). **Partly open.**

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `silent` dropped a meter that fell silent before `since`, in the same cold bucket | A summary does not say when in it a meter was heard | `since` moves back to the bucket's start for every group, and the answer says so, as it does for `from` | `TestSilentSaysWhenItJudgesByTheStartOfAColdBucket` |
| `series` listed fields that a meter never had | It assumed all | The last row gives the fields, and a meter that lacks a chosen one there is read in full | `TestOnlySeriesWithAPointAreListed` |
| A multipart form was ignored | Only URL-encoded ones were parsed | A body that is no form is refused | `TestABodyThatIsNoFormIsRefused` |

**Open.** A point stamped exactly on a bucket's edge moves to the next PromQL window when it goes cold. The summary has no record of it, so nothing can mend cold data that exists. New data would need a second summary in each bucket, for its first
instant, in a new block format. Refusing every window that may have such a point would refuse all cold queries. `test/known/promql-window-changes-its-answer-when-it-goes-cold.py` is expected to fail.

Such an answer now says so in `warnings`, which Prometheus's clients hand on, where it had a line in `infos`. A plain selector or another function that lost an edge's point said nothing at all, and warns too.
`TestAnAnswerThatChangesOnceItIsColdWarnsOrIsRefused` in `internal/server/promql` compares the tiers, and fails without that. Two older tests wanted no warning for whole cold buckets, and now want this one.
The cost is a warning on nearly every answer over cold buckets, also for meters that never report on an edge.

The tester of that change found one silent case: a point within a bucket's last millisecond, in a window that begins at that millisecond, for a plain selector or a function that is no figure of the summary.
That warns too, also where a later point makes it harmless (`TestASampleThatAWindowLosesAtItsStartWarns`). A review found that the two older tests had come to accept a part of a warning, or any text. They now want the whole list.

The second summary was weighed again and not built. Meters that report on round times would have two cold rows for each bucket, which about doubles their history, and every reader, merge and check of summaries would have to fold the pair.
