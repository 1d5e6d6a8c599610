# The feed could give an old value after its correction

**Found by** the reader of the journal, a model, in the README. The tester of the record of requests named a way, by reading.

**How it showed.** It never did on a running cluster. The words cover three things.

| Case | Can it happen? |
|---|---|
| A consumer that lags gets an old value after the correction was acknowledged, and then the correction | Yes, as the promises say. It is reading an earlier time |
| The old row comes after the correcting row | No. A correction's date is above its timestamp, where a row that came on time is, and no date is below an earlier one's. Within an answer the last row stands |
| The old row comes after the range of a correction of cold time | It could. The row might be [posted far ahead](a-row-stamped-ahead-hid-changes-from-the-feed.md), and the notice went by cluster time |

**Fix.** A notice is dated no earlier than any posting or erasure of its group.

**Test.** `TestNoRowFollowsTheNoticeOfItsCorrection`.

The same report says that an import may put a scheme below a shown horizon. That is the [backdated scheme](../backdated-scheme.md), which moves only time that has no point. It did harm the feed once, in [a fix](a-reread-mixed-two-moments.md).
