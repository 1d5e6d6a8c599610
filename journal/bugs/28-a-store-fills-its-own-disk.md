# A store filled its disk to the last byte, and could never free it

**Found by** the tester of replication and disks (a store that returns after a long outage) and the review of recovery (one that fills while its peers have room).
Both stayed `log_stuck` even after all their data had gone cold.

**Cause.** Freeing space takes a write to the log, and nothing kept room for one. A copy of the leader's checkpoint went beside the outdated files with no look at the disk.
A full follower went on taking entries for as long as its peers had room.

**Fix** (`consensus/room.go`, `copyOffered` in `copy.go`).

- A copy that reaches the reserve removes the replica's files that the leader's checkpoint does not name, and goes on. No copy of a checkpoint uses the last quarter of the reserve.
- A follower tells its leader when half of its reserve is gone. If a majority lives without it, it gets no more entries, and the leader keeps none for it. So it is soon offered a checkpoint,
  and drops what is outdated. If the group needs it, the group refuses points.
- A full replica replays its log, and does not wait for a copy that cannot fit.

**What the fix first broke.** The last quarter of the reserve was kept even from a copy of a few bytes. The tester of this fix filled a disk with other files: the store dropped its own, copied nothing,
and one death then stopped all reads. The same befell a member of control. A copy now needs to leave only as much as it takes, if that is less, and outdated files stay unless dropping them gains something.
`TestANearlyFullStoreStillCopiesWhatIsSmall` fails on the first form.

**Tests.** `TestAReturningStoreMakesRoomForItsCopies` and `TestAStoreThatFillsAloneCatchesUpOnceItsDataFits` in `internal/sim/trial`. Both fail without the fix.

**Cost.** While a returning replica has dropped its outdated files and not finished its copy, it is no use as a survivor. That happens only where the copy could not otherwise fit.

**Open.** A store that was left out, and is then needed because another dies, is sent its whole backlog, and can still reach its last byte.
On real processes it did in 4 runs of 4 with 1 to 4 MiB free, beside other files. In the three that went on, it was still `log_stuck` after two minutes. With 10 or 20 MiB and a longer backlog it did not. `test/known/needed-store-fills-its-last-byte.py` shows it.
No fix was tried: to withhold the entries would keep the group from its majority, and so from serving reads.
