# A deletion in flight removes an object from a bucket that was just put back

**Found by** a test of the first release's cold tier, and shown on real processes by the review of the last changes (models).

**How it shows.** The bucket is put back while the stores run. A DELETE that was sent before arrives after, and removes a restored object.

**Cause.** The request is decided on one state of the bucket, and carried out on another.

**The first argument, that no fix exists.** The service sees the same request, and an object with the same name and bytes, in both states. They differ only in other objects, and no S3 request can depend on another object. A condition on the ETag or
the version holds in both. That is true, but shows only that the deletion cannot be prevented. It can be undone.

**Fix.** The sweep reads the object, deletes it, and then looks whether the bucket still has the group's newest segment. If not, it puts the object back. Where the bucket keeps versions, it removes them within the same steps. If a call fails, it keeps the bytes and looks again later.
Expired objects need none of this, nor do the copies of blocks that the stores still have. Manifests do: in the first test, it was a manifest whose loss kept the window from being merged again.

**Test.** `TestADeletionInFlightTakesNothingFromABucketThatIsPutBack`.

**Cost.** Each merged segment, each copy of a block that has gone cold, and each manifest is read once more before it goes. A sweep takes longer, so it pauses for the other chores every 10 s.

**Open.** The bytes are only in memory. If the store dies while its DELETE is on the way, or the request lands after the look that follows its timeout, the object is gone. `test/known/delete-that-outlives-its-store-empties-a-restored-bucket.py` is expected to fail.
One way would close that too: write the object again with a byte more, look for the newest segment, and delete on the condition of the new ETag. Any state with that ETag has the replacement. It was not taken, since it needs a service that honours conditions on DELETE, and
overwrites objects, so that a write in flight would alter the restored one. It also needs room in a full bucket, which a sweep must be able to free.

**A regression.** The tester of this fix, a model, flipped a byte of a dead object on MinIO, which breaks off such a read. Every sweep then ended at that object, and nothing later was deleted. One that fails in two sweeps now goes unread.
`TestADeadObjectThatCannotBeReadHoldsUpNoSweep` fails without that.
