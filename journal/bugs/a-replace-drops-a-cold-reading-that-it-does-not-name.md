# A replace dropped a cold reading that it did not name

**Found by** the tester of a utility's work from end to end, a model.

**How it showed.** A meter had a reading at 10:00. A month later `import --replace` added one at 10:02, and exited 0. The reading of 10:00 was gone.

**Cause.** A summary kept no timestamps, so as many new points as stored ones were taken for the same points.

**Fix.** Each row of a summary now keeps the second of its first and last timestamp, and a 16-bit sum of hashes of all of them. An import or a replace that lacks one of the bucket's readings is refused, and the message says what to do.
Looking only at the bucket's edge would have passed the report, and still lost a reading of 10:00:07.

**Second fix.** The tester of that fix, a model, still lost values in three ways: in a row with no stamps, in one whose gaps the replace filled, and in a field that only some points had. Each time "cannot tell" was taken for "the same".
A field with blanks now has its own marks, and a replace needs [evidence](../../docs/formats/summaries.md#stamps). Tests: `TestACorrectionNeedsEvidenceThatItNamesEachStoredValue` and `TestMarksThatMatchByChanceAreNoEvidence`.
The first test had required a row with no stamps to take other values at irregular times, which it cannot tell from other readings. It now sends that row unchanged values.

**Third fix.** That evidence still had guesses, which [are gone](replace-that-fills-gaps-drops-a-cold-reading-off-the-beat.md).

**What remains.** A plain import takes a row with no stamps and the same summary for a repeat. That drops nothing that is stored, and no fix can tell the two apart. A refusal would fail every repeated import of older history.
`test/known/import-takes-an-equal-value-for-an-older-cold-reading.py` shows it, and is expected to fail.

**Test.** `TestACorrectionDropsNoReadingThatItDoesNotName`. A case of `TestAnOccupiedBucketIsJudgedWhole` had required the loss, and now requires the refusal.

**Cost.** Version 2 of the file of summaries. A test row of three fields takes 6.8 bytes as before if the meter is steady, and 8.9 if its timestamps jitter.
The exact first and last timestamps were tried first, and took up to 16.6 bytes a row. To move a cold timestamp, delete its bucket first.
