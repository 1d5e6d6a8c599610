# An export held all of one meter's bucket in memory

**Found by** the tester of stress, a model.

**How it showed.** With 30 million points of one id within five minutes, a store built one file of 716 MiB, and took 2 GB.

**Cause.** A file could end only between two cold buckets, since a bucket may become a summary before the next file is read.

**Fix.** From format 4, a full file takes about 65,000 more readings at most, and then ends within the bucket. The next leaves out what the last has, since its read may be widened to the bucket's start.
If that bucket has become a summary in between, the export fails and says so, and counts nothing twice. The same store now peaks at 441 MB, with files of up to 35 MiB.

**Test.** `TestOneBucketThatIsTooLargeForAFileIsCutAndNeverCountedTwice`, which fails without the fix.

**Cost.** An export whose oversized bucket goes cold half-way must begin afresh.
