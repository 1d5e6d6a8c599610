# The feed gave a row beside the summary that had it

**Cause.** A move divides a bucket between two groups. Once one has made its part cold, a read gives one summary of both, and a consumer that reads it afresh holds that. The other group still posts corrections and late readings as rows, with no range to read again. The report named only a correction, but a late reading that is posted before the consumer's read, and reaches it after, is doubled in the same way.

| Option | Outcome |
|---|---|
| Have the import note a range in the hot group | Leaves out late readings, which pass through no import |
| Ask for each shared bucket's postings before the first row | A further query for each cutover of years, at every call |
| List every late row of cold time as a range | A consumer that lags would trade whole buckets of readings for summaries |
| List a late row's bucket if it is shared, some group has made that time cold, and there has been an edit | Chosen. The router sees the rows anyway, and pays only for those of cold time |

The ranges are known only at the answer's end, where JSON has them. A table's `Wattshed-Reread` is therefore set once the table is whole.

**Tests.** `TestALateRowOfABucketThatAnotherGroupHasMadeColdCallsForARead`, and `test/fixed/feed-gives-a-corrected-reading-beside-the-summary-that-has-it.py`.
