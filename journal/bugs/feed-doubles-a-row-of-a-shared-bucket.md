# The feed gave a row beside the summary that had it

**Cause.** A move divides a bucket between two groups. Once one has made its part cold, a read gives one summary of both, and a consumer that reads it afresh holds that. The other group still posts corrections and late readings as rows, with no range to read again. The report named only a correction, but a late reading that is posted before the consumer's read, and reaches it after, is doubled in the same way.

| Option | Outcome |
|---|---|
| Have the import note a range in the hot group | Leaves out late readings, which pass through no import |
| Ask for each shared bucket's postings before the first row | A further query for each cutover of years, at every call |
| List every late row of cold time as a range | A consumer that lags would trade whole buckets of readings for summaries |
| List a late row's bucket if it is shared, some group has made that time cold, and there has been an edit | Chosen. The router sees the rows anyway, and pays only for those of cold time |

The ranges are known only at the answer's end, where JSON has them. A table's `Wattshed-Reread` is therefore set once the table is whole.

**The first fix had a hole.** It learnt what is cold from the groups' first pages. But the feed does not ask [a group that has a lull](a-dead-group-stops-the-feed-of-former-meters.md), and the group that the meter has left gets one within about two late windows of an edit's end. A consumer that lagged by that much got the row alone again. The script follows promptly, so it showed this only on a busy machine, as (3, 330) against a read's (2, 310). With a pause of 12 s after its second replace, it failed so twice in two runs. Two changes to imports of the same day were suspected, and had no part in it.

A lull's `Below` is cold by definition, so the router now takes that from each group that it leaves out. Asking such groups again would have let a dead one stop the feed.

**Tests.** `TestALateRowOfABucketThatAnotherGroupHasMadeColdCallsForARead`, and `test/fixed/feed-gives-a-corrected-reading-beside-the-summary-that-has-it.py`.
