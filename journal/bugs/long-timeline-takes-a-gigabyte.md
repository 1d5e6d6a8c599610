# A long timeline took 1.5 GB to load

**Found by** a model that went through the limits which the journal admitted.

**How it showed.** After 30 splits at 16,000 ids and their merges, a node with all roles peaked at 1.5 GB as it started.

**Cause.** The view file and control's checkpoint were each read and written as one JSON text of 150 MB, of which `encoding/json` and the growing buffers made several copies. Each cut was then held twice, and a control member held two timelines.

**Fix.** The same JSON is written and read one scheme at a time. Neighbouring partitions share their cut, and a member's view takes the timeline of its replica. No format changed.

| Step, one run each | Peak at a start from the log | With a checkpoint, over 75 s |
|---|---|---|
| Before | 1.5 GB | Not measured |
| One scheme at a time, and shared cuts | 0.8 GB | 1.0 GB |
| One timeline on a member | 0.7 GB | 0.9 GB |

**Tests.** `TestALongTimelineIsStoredAndLoadedWithoutCopiesOfItsText` fails without the fix. `TestJSONInPartsIsThatOfTheWhole` checks that older programs read the same.

**Cost.** The text is made twice, first for its length. A checkpoint is still held whole, once.
