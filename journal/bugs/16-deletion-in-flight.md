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

**A regression.** The tester of this fix, a model, flipped a byte of a dead object on MinIO, which breaks off such a read. Every sweep then ended at that object, and nothing later was deleted. One that fails in two sweeps now goes unread.
`TestADeadObjectThatCannotBeReadHoldsUpNoSweep` fails without that.

`TestALongSweepLetsManifestsThrough` and `TestTheRemovalOfAVersionTakesNothingFromABucketThatIsPutBack` fail without the pause, and without the removal of versions within the same steps.

## A deletion that outlives its store

The bytes are only in memory. If the store died while its DELETE was on the way, or the request landed after the look that follows its timeout, the object was gone.

**Fix, on `wattshed cold-store`.** That service is ours, so a request to it can depend on another object after all. The DELETE names a witness in a header, and is refused if that is missing when it arrives. It costs one more `open`.

**The witness was the wrong object** (a lead of a tester of the first fix, a model). It was the newest segment's first, which a bucket that was copied during the upload has too. It is now the one that is uploaded last.

**Tests.** `TestAColdStoreDeletesOnlyBesideTheWitness` and `TestADeletionThatOutlivesItsStoreTakesNothingFromABucketThatWasCopiedDuringTheMerge`, which fails without either part.

**Open, on other services.** A name goes only by a DELETE. If the service takes that unconditionally, it has the same effect in the older bucket, whatever came before it. Whatever else the sweep has put in the bucket is rolled back with it.

| Way | Why not |
|---|---|
| Change the object, look for the witness, and delete on the condition of the new ETag | Sound, but only where a DELETE takes conditions. MinIO of January 2025 was tried, and deletes whatever `If-Match` says |
| Delete by version | A bucket whose disks are put back has the same versions |
| Have the next leader check the deletions that were recorded | It finds the loss, as the sweep does already. It has no bytes to put back |
| Keep the bytes on the store's disk | The store may not return, or return before the request lands. On a majority's disks, all cold data would pass through the log again |
| Copy an empty object over it, and delete it only when it expires | A copy does depend on its source. But every dead object would stay in the listing for three years |

`test/known/delete-that-outlives-its-store-empties-a-restored-bucket.py` is expected to fail.

**Closed since.** A copy is now put back [under a new prefix](../late-uploads.md), and the script is in `test/fixed`, where it must hold.
