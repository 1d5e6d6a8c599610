# A delete was done before an upload arrived

**Found by** the tester of disks and the bucket, a model.

**How it showed.** A delete said `done`, and the bucket then got a segment with the meter's readings. In one case the upload had been throttled. In the other a gateway had kept an attempt that the store had long since repeated.

**Cause.** One clean listing was proof, though a listing cannot show what is on its way.

**Fix.** Each store [first waits](../../docs/formats/edits.md#proof-of-a-purge) for the chores that began before the delete, and for a grace period after any attempt that went unanswered or that a dead leader left. Former leaders list the folder too.
A leader keeps looking for the objects of such attempts, and sweeps if one arrives.

**Second fix.** `cold-store` can now cancel uploads, and each proof has it do so before the listing. That needs no names and no clock, so it covers a dead leader's requests and a body that trickles in.
`TestAVoidedUploadStoresNothingHoweverLateItArrives` and `TestAPutOutlastsTheVoidingOfItsRequest` show it. An upload that is under way then, or follows a restart of `cold-store`, may be sent twice.

**What remained.** S3 itself has no call that cancels a request, so another service could carry one out after the grace period. [Conditional uploads and blanks](../late-uploads.md) have since replaced both fixes.
