# Both sides of a recovery go on serving

**Found by** a tester who followed the others' leads, a model.

**How it showed.** Control was recovered beyond a cut. Both sides reached the bucket, gave short answers as complete, and acknowledged clashing values.

**Cause.** Only a node of the new incarnation could tell the old side.

**Fix, in part.** Each store of a rebuilt control puts a note in the cold store. A store that misses control or another store looks every 5 s, and refuses all calls while it finds a later incarnation. It does not exit, so retiring the note's writers lets it serve again. A store removes its own note if it goes back to an earlier history.

**Test.** `TestStoresThatARecoveryGaveUpBeyondACutServeNothing`.

**Cost, and what is left.** One listing at each start, and one every 5 s from each store while another store or control is away. Both sides still serve for about 10 s, and for good if one lacks the bucket or only groups were recovered. Closing that would make every write wait for the bucket.
