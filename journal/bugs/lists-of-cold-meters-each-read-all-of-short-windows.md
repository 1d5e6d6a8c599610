# Lists of cold meters each read all of the short windows

**Found by** a tester, a model, with half a million scattered meters and a hot retention of a minute.

**How it showed.** 64 clients each asked for the sums of 500 listed meters in cold time, and many had no answer in two minutes. That run left no script. `tools/readers/afterwards.py` is made from its description, and the longest wait that I saw was 75 s.

**Cause.** Each list read most of every unmerged window from the bucket, 400 to 600 bytes for each that it needed, and shared none with the others.

**Fix.** Lists [share those reads](../cold-lists.md), and stores cache them. Where the windows outgrow the cache, about half of the wait stays, and on stores under 2 GiB all of it.

**Test.** `TestListsAtOnceReadACrowdedFileOnce` and the others in `crowded_test.go`.
