# An idle group kept a full bucket of backups full

**Found by** the tester of the fixes to backups, a model.

**How it showed.** The outdated objects were in the folder of a group that had fallen quiet, and another group had a burst. Five runs of `backup --keep 1s` failed, and freed almost nothing.

**Cause.** [Only a leader whose own object was refused pruned](a-full-backup-bucket-never-prunes.md), and only its own folder. The quiet group's part always fitted.

**Fix.** A group's answer says that it was refused. The groups whose parts are whole are then asked to prune in the same way. One that is still copying is asked once it has finished, or is refused itself.

**Test.** `TestAGroupThatIsNotRefusedMakesRoomForOneThatIs`, which checks the bucket after each change, and fails without the fix. The tester's script passes.

**Cost.** Two optional keys in the messages of a backup, which count only from cluster format 2. A refusal costs one more call to each group.

**Rejected.** The refused leader could prune all folders, but it does not know what another's unfinished part counts on. Pruning early in every backup would let any failing run delete.

**The same effect, found by reading.** An open window of over 8 MiB that was refused halfway left its first objects, so each attempt could use up the room that had been made. They are now deleted at once. `TestAWindowThatIsRefusedHalfwayTakesNoRoom` fails without that.

**What is left.** The parts that a failed run did finish stay until a later backup has replaced them. In a versioned bucket, so may the versions of a refused window.
