# Fetching the feed's notices outlasted its timeout

**Found by** a developer, a model. No release had it.

**How it showed.** Two of about ten runs of the tests of queries hung. One was traced to `FuzzMessages`.

**Cause.** A router asked for notices for as long as pages said that more remained, whatever its timeout and though its caller had left. The test answers every call with the same bytes, which now and then said so.

**Fix.** The loop ends with the query.

**Test.** `TestNoticesThatNeverEndDoNotOutlastTheTimeout`, which hangs without the fix.

**Cost.** None.
