# The feed told consumers to drop readings of other meters

**Found by** the testers of the clients and of the record of requests, models.

**How it showed.** A consumer of the prefix 甲县 was told to drop all of 甲市 too. An import of two rows, for m0 and m9, made another give up its raw readings of m1 to m5 for summaries.

**Cause.** A prefix's end need not be UTF-8, and JSON changed it. A list's ranges were not cut to the list. An import's notice was the box around a piece's points, changed or not, and boxes were joined after 256.

**Fix.** A bound becomes the first text that does not sort before it, which keeps the same ids. A list gets a range for each of its meters. A rewrite sees every row of its segment, and now makes boxes that have each changed bucket and no kept one.

**Test.** `TestRereadRangesHaveOnlyTheConsumersMeters`, `TestNoticesHaveEveryChangedBucketAndNoKeptOne`, and `TestAnImportHasAConsumerDropOnlyWhatItChanges`.

**Cost.** A catalog keeps up to 32,768 notices, about 4 MB. Past that, neighbours are joined as before: the consumer's totals stay right, but it gets summaries of some buckets that did not change.
