# A delete was done before an upload arrived

**Found by** the tester of disks and the bucket, a model.

**How it showed.** A delete said `done`, and the bucket then got a segment with the meter's readings. In one case the upload had been throttled. In the other a gateway had kept an attempt that the store had long since repeated.

**Cause.** One clean listing was proof, though a listing cannot show what is on its way.

**Fix.** Each store [first waits](../../docs/formats/edits.md#proof-of-a-purge) for the chores that began before the delete, and for a grace period after any attempt that went unanswered or that a dead leader left. Former leaders list the folder too.
A leader keeps looking for the objects of such attempts, and sweeps if one arrives.

**Second fix.** `cold-store` can now cancel uploads, and each proof has it do so before the listing. That needs no names and no clock, so it covers a dead leader's requests and a body that trickles in.
`TestAVoidedUploadStoresNothingHoweverLateItArrives` and `TestAPutOutlastsTheVoidingOfItsRequest` show it. An upload that is under way then, or follows a restart of `cold-store`, may be sent twice.

**What remains.** S3 itself has no call that cancels a request. If another service carries one out after the grace period, `done` is untrue until the leader sees it: it checks one such name every 10 s.
If the present leader does not know of the attempt, that lasts until the next whole sweep, within about 2 hours. A leader that has just restarted deletes no other process's object for a day, as a first test of a dead leader's upload showed. A service that checks signatures refuses so old a request, with the default settings.
`test/known/upload-after-the-grace-period-puts-erased-values-back.py` shows the late upload, and is expected to fail.

**Weighed for those, and not built.** An empty object under the name would stop a conditional upload, but a dead leader's names are not all known. Multipart uploads can be aborted, but triple the requests.

**Tests.** `TestADeleteWaitsForAnUploadThatBeganBeforeIt`, `TestAnUploadThatGotNoAnswerLeavesNoErasedValue`, `TestADeleteWaitsForTheUploadOfALeaderThatDied`, `TestAnUploadThatALeaderLeftIsExpectedForAGracePeriod` and `TestAPutThatSucceedsRemembersItsUnansweredAttempts`.

**Cost.** `done` can come a chore or a grace period later, and takes up to three listings of a folder where it took one.
