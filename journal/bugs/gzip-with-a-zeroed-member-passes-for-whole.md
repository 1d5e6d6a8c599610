# A zeroed part of a gzip file went unnoticed

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** Gzip with a zeroed member passed for whole.

**Cause.** Zeros were passed over anywhere.

**Fix.** Only at the end.

**Test.** `TestZerosMayFollowOnlyTheLastMemberOfGzip` fails without it.

**Cost.** None.
