# A read is short after `recover` loses a new group

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](points-of-a-lost-scheme-are-counted-twice.md). It is open.

**How it shows.** Control is recovered from a store that missed a move to a new group. The other stores return, and stop as `forked`. A read of that group's hot point stays empty and `complete`, and status lists no loss. With no move, the point comes back.

**Cause, from reading only.** The recovered control does not know the group, and the stores that have its copies stop before those are salvaged.

**Test.** `test/known/long/read-is-short-after-recover-loses-a-new-group.py`, which is expected to fail. Its first version also failed with no move, since it judged the first read. `recover` gives such points up until their disks return.
