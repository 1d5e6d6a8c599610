# How does a late upload bring back no erased value?

**Problem.** A delete was `done` once a listing showed none of its values, and 15 minutes had passed since any upload went unanswered. A gateway that passed a request on later put the values back until the next sweep. `cold-store` could [void such uploads](bugs/a-delete-is-done-before-an-upload-arrives.md), but no other service. A script with such a gateway showed it in every run.

| Option | Requests for each object | Why not |
|---|---|---|
| A longer grace period | 1 | A timer proves nothing, and every delete waits for it |
| Multipart uploads, which can be aborted | 3 | The cost, and `cold-store` has none |
| A placeholder, then the data with `If-Match` | 2 | It needs no names in the catalog, but the cost, and services must have a second condition |
| Upload again under a new name after each unanswered attempt | 1 | A segment of hundreds of objects would never get through a lossy link |
| **`If-None-Match`, and a name in doubt is never free again** | 1, and 2 after an unanswered attempt | Chosen |

The counts are by reasoning. Only the last was built.

**Design.** Two kinds of name are in doubt.

- An attempt went unanswered, and the next succeeded. The object may live for years, and the catalog should not grow with each. So the uploader puts an empty flag beside it before the commit, and a sweep blanks a flagged object where it would delete another.
- An intent fell, as when its leader died. The intent names its files, and the catalog keeps them until the next leader has settled them.

**A wrong guess.** An intent was to give each file's size. Summaries are made as they are sent, so that is not known. But their objects go in turn. The settler tries to take each name in order, and stops at the first that it gets: a live uploader cannot pass that one. Only copies from a restore's source go several at a time, and their size is known.

Settling only adds empty objects. Overwriting there would let a drill on copied disks empty a segment that the original has committed since, so that stays with the sweep and its guards.

**Cost.** Blanks stay until their time expires: one or two for each file that a change of leader cuts short, and two for each unanswered attempt. `cold-store` synced its folders under one lock for a conditional upload, which would have put all uploads in a queue; it now syncs outside it. The wait, the epochs of `cold-store` and the search for stragglers went.

**Settling came first, and starved the upload.** With 1.5 s for each request and a new leader every 14 s, nothing went cold in 150 s. It now runs in a task of its own. That alone did not help, since its commit made a manifest due, which took three requests in the middle of the upload. Putting off the commit instead had each short-lived leader settle the same names again. Moving it to the end of the chores would only have starved the settling, until the bound on fallen intents stopped the uploads too.

**A proxy that repeats an answered upload** looks like a new sender. Blanking every dead object until it expires would add about 700 names a day to each group's listing, by count. But a service refuses a signature after 15 minutes, by its own clock. So a sweep blanks only what may be under 40 minutes old, and frees the name later. Only flagged names stay for good.

**An unsigned upload** had no such bound, and that is the default with `cold-store`. Keeping every name would cost it 770,000 empty files a group in three years. So it tells its time in each answer, an upload repeats that,
and it refuses one that is 15 minutes old. Only its own clock counts, so a store with a wrong one still uploads. Any other service that is used with no key keeps every name.

**A copy of the disks from before a delete** uploaded the erased values under names of its own.

| Option | Why not |
|---|---|
| Only the bucket's home uploads | A cluster that has moved would fill its disks until an operator noticed |
| The copy carries the delete out | A moved cluster would obey its drill |
| Control looks for such deletes | Its first look races with the stores' first uploads |
| **A store reads the records of orders before an upload's first object** | Chosen. It costs two listings, side by side with the manifest. Once the object is there, the delete's proof finds it |

A copy that was paused between that look and the upload could still get past. Looking again after the upload would leave the values there for a while, or for good after a crash.
So a site that is not the home first puts a notice, which the delete's proof waits for, and then looks again. The home pays nothing. A copy of the bucket must keep its empty objects.

**Deletions that arrive late** have no such condition in S3. So the manual has a copy put back under a new prefix, which no old request names. In place, reads of what was deleted fail.
