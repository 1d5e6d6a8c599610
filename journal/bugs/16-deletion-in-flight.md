# A deletion in flight removes an object from a bucket that was just put back

**Found by** a test of the first release's cold tier, and shown on real processes by the review of the last changes (models). **Open.**

**How it shows.** The bucket is put back while the stores run. A DELETE that was sent before arrives after, and removes a restored object.

**Cause.** The request is decided on one state of the bucket, and carried out on another.

**Why no fix exists with plain S3.** The service sees the same request, and an object with the same name and bytes, in both states. They differ only in other objects, and no S3 request can depend on another object. A condition on the ETag holds in both.
One on the time of modification would pass after a rollback of the service's disks, which keeps those times. A store that never deleted would break the promise that expired data goes.

**Test.** `test/known/delete-in-flight-empties-a-restored-bucket.py` is expected to fail.
