# A wrap in an older cold bucket was called an estimate

**Found by** a tester of the fixes, a model.

**How it showed.** After an upgrade, a sound register's cold wrap said `estimated`.

**Cause.** [The check for a reset that was taken for a fall](false-zeros-that-went-cold-earlier-keep-a-wrong-energy.md) matched a wrap too.

**Fix.** A flow that ends lower, has no zero and still gained has wrapped.

**Left.** An older flow that begins with two zeros keeps its mark, also a new meter's. That release counted the rise from them, whether they were false or not.

**Test.** `TestAnEarlierReleasesWrapIsNotDoubted`.

**Cost.** None.
