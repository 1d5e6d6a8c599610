# The feed cuts a delete through a summary that a consumer holds

**Found by** a tester of the fixes, a model.

**How it shows.** A partition moved within a cold bucket. A meter is deleted while one of its two groups restarts, so the erased ranges come in different answers. Neither covers the whole row, and the consumer keeps it. `c330190e` did not have this bug.

**Cause.** The router cut an erased range at the bounds of the group's partitions, also within a cold bucket, which a consumer holds as one row.

**Fix.** An erasure records where cold time ended when the group took it. Up to the last such bucket that the group shares, the range is read afresh. The feed gives no more rows of that time, so a read is right at any moment.

**Rejected.** Widening the erased range would let a late group drop a correction that the other had given since. Going by the present end of cold time would count corrected readings twice.

**Test.** `TestAGroupThatErasesAPartOfAColdBucketHasAllOfItReread`.

**Cost.** One more number in each erasure, and a read for an erased meter that has changed groups.
