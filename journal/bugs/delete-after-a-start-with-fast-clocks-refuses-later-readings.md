# A delete after a start with fast clocks refuses later readings

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** All nodes stop, and start with clocks that are a day ahead. A meter is deleted with no end. Once the clocks are mended, its new readings get a 422.

**Cause.** The delete takes the time of those clocks for the present.

**Test.** `test/known/delete-after-a-start-with-fast-clocks-refuses-later-readings.py`, which is expected to fail.
