# Answers changed once their data was cold

**Found by** the testers of years of data and of stock clients (models). **Partly open.**

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `silent` dropped a meter that fell silent before `since`, in the same cold bucket | A summary does not say when in it a meter was heard | `since` moves back to the bucket's start for every group, and the answer says so, as it does for `from` | `TestSilentSaysWhenItJudgesByTheStartOfAColdBucket` |
| `series` listed fields that a meter never had | It assumed all | The last row gives the fields, and a meter that lacks a chosen one there is read in full | `TestOnlySeriesWithAPointAreListed` |
| A multipart form was ignored | Only URL-encoded ones were parsed | A body that is no form is refused | `TestABodyThatIsNoFormIsRefused` |

**Open.** A point stamped exactly on a bucket's edge moves to the next PromQL window when it goes cold. The summary has no record of it, so nothing can mend cold data that exists. New data would need a second summary in each bucket, for its first
instant, in a new block format. Refusing every window that may have such a point would refuse all cold queries. `test/known/promql-window-changes-its-answer-when-it-goes-cold.py` is expected to fail.
