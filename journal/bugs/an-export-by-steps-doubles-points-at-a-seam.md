# An export by steps counted some points twice

**Found by** the tester of clients, a model.

**How it showed.** `export --step 7m` of time that had just passed the hot retention had 12 rows for 10 steps, which counted 260 of 240 points. Nothing warned.

**Cause.** Two parts meet at a step's end, and each is a read of its own. A read widens an old bound to a whole cold bucket, and refuses steps that divide one only if that is cold already. So both parts took the bucket at their seam.

**Fix.** A part leaves out the rows beyond a seam.

**Test.** `TestPartsThatMeetWithinABucketThatIsDueToGoColdShareNoPoint`.

**Cost.** None. Files that were exported so stay as they are: a meter then has two rows with one `time`.
