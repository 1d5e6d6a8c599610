# A rebuilt group carries out a drill's delete

**Found by** a fixer, a model, while undoing [the notes of orders](erased-readings-show-after-recover.md), which had the same flaw.

**How it showed.** A drill at the cluster's addresses and on its bucket deleted a meter. One real store came back, and `recover` rebuilt control and the groups. All the meter's readings were erased. `c330190e` kept 15 of 16 in one run.

**Cause.** The group takes the drill's manifest for its own lost history, and [gives control its orders](orders-that-only-the-bucket-knows-are-forgotten.md). That manifest is just what the lost members would have left after a real delete.

**It stayed open** until [the record of orders](../record-of-orders.md). In one attempt control took no edits from a manifest. The script then read 14 of 15 readings, and `TestOrdersThatOnlyTheBucketKnowsComeBack` failed, since a real delete is lost in the same way. It was undone.
Also dropping the manifest's deletes would bring back [segments without their deletes](a-rebuilt-group-takes-segments-without-their-deletes.md). A safe fix needs the operator's consent, or a delete that hides readings and does not yet purge them.

**Test.** `test/fixed/rebuilt-group-carries-out-a-drills-delete.py`.
