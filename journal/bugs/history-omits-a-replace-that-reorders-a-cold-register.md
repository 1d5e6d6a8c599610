# History omitted a replace that reordered a cold register's readings

**Found by** a tester, a model. Release 8f602b28 has it too.

**How it showed.** Two readings of a total were stored under each other's times, in cold time. The replace that put them right changed the bill, and history had no row and no warning.

**Cause.** A swap leaves a bucket's figures as they were, so its parts and flows must show it. Those were compared only if both sides had the same parts. But a total's bucket is cut at each break, and a swap makes or mends one.

**Fix.** The new readings are also checked against each stored part: its ends, its figures, and its flow, which is made again by the stored quantity with no limit on a step. Counting any other cut as a change was rejected, since a kind, a partition or another field also moves the cuts, and [those rows are false](history-lists-readings-that-a-replace-did-not-change.md).

Earlier replaces get no row, since their old summaries are gone. A swap that leaves every stored fact as it was cannot be seen.

**Seen on the way, and not changed.** If a change of kind cuts a bucket elsewhere, a sum of floats or of very long decimals may round otherwise. The same readings then give a row whose sums differ by that rounding.

**Tests.** `TestASwapOfATotalsReadingsIsRecordedThoughItCutsTheBucketElsewhere` fails without the fix. `TestTheSameReadingsAreNotRecordedWhateverKindsCutThem` guards against false rows, and passed with 4,000 seeds.
