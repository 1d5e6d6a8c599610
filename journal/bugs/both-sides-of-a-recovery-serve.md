# Both sides of a recovery go on serving

**Found by** a tester who followed the others' leads, a model.

**How it showed.** Control was recovered beyond a cut. Both sides reached the bucket, gave short answers as complete, and acknowledged clashing values.

**Cause.** Only a node of the new incarnation could tell the old side.

**Fix, in part.** Each store of a rebuilt control puts a note in the cold store. A store that misses control or another store looks every 5 s, and refuses all calls while it finds a later incarnation. It does not exit, so retiring the note's writers lets it serve again. A store removes its own note if it goes back to an earlier history.

**Test.** `TestStoresThatARecoveryGaveUpBeyondACutServeNothing`.

**Cost, and what is left.** One listing at each start, and one every 5 s from each store while another store or control is away. Both sides still serve for about 10 s, and for good if one lacks the bucket or only groups were recovered. Closing that would make every write wait for the bucket.

## Why the rest stays open

**One side lacks the cold store.** No fix is possible. That side sees one silent store and an absent bucket, which are ordinary faults, so it must serve. No message of the other side can reach it. The recovering side sees just what it would after a true loss, which the command is for.
Both sides have since come to flag their answers, and [a roll call](../roll-call.md) has replaced the notes.

**The first 10 s.** The side that was given up must serve between two looks at the bucket, or every request would wait for it. The recovering side could sleep through that time, but a paused store or a slow listing would outlast any such wait. This was not tried.

**Only groups were recovered.** An attempt had the stores put a note for each store that was given up, which then refused all calls while it missed control.
`TestAGroupThatWasGivenUpAndOnlyCutOffLosesNothing` requires such a store to take writes while the recovering side is dead. It passed six times, and failed with `no replica group answers` once two pauses of 6 s gave the note time to be written and found.
So the note would make a fault test depend on a race, and end service where no other side is alive. It was left out.
