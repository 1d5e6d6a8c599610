# The feed cuts a delete through a summary that a consumer holds

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** A partition moved within a cold bucket. A meter is deleted while one of its two groups restarts, so the erased ranges come in different answers. Neither covers the whole row, and the consumer keeps it. `c330190e` did not have this bug.

**Cause.** By reading: `noticeSet.addOwned` cuts an erased range at the partitions' bounds, also within a cold bucket.

**Test.** `test/known/feed-cuts-a-delete-through-a-summary-that-a-consumer-holds.py`, which is expected to fail.
