# A process never started again after a bad sector, a full disk or a power cut

**Found by** the tester of disk faults, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| One unreadable sector in the log or the view failed every start | Only wrong bytes counted as damage | The log is read around such sectors and set aside with all else that it holds. The view is read as far as it can be |
| `cold-store` could not start on a full XFS disk | It removed its folder of uploads and made it again | A start creates nothing. An upload makes the folder |
| After a power cut, `up` found its plan or its credentials empty | They were never synced | One function, `disk.WriteFile`, now writes the plan, the credentials and a node's site. `query --output` syncs too |

My first design took every failed read of the log for a bad sector. A disk that failed for a moment during a start would then have had its whole log set aside as unreadable, on several stores at once if they share the cause.
So a sector counts as bad only if it fails again after another has been read, and a segment with over 256 such blocks still fails the start.
That is **open**, and `test/known/unreadable-segment-fails-every-start.py` shows it. The other stores serve meanwhile.
A build with neither the limit nor the readable sector passed that script, but it is the first design again, and was not kept. A safe fix needs a read of another file as its witness, and a bound on the time: a failing disk can take seconds to refuse each of a segment's thousands of blocks.

**Tests.** `TestAStoreStartsWithAnUnreadableSectorInItsLogOrItsView` in `internal/sim/trial` and `TestAStartNeedsNoRoomOnTheDisk` in `internal/server/coldstore` fail without their fixes.
`TestAPowerCutLeavesAWrittenFileWhole` in `internal/seam/disk` covers the new function. That `up` uses it was shown only on real processes, with XFS and ext4 shut down without a flush.

**Cost.** A few syncs in each start of `up`. A bad sector anywhere in the log, even past its end, makes the node rejoin with a new identity.
