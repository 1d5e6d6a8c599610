# An old disk passed its running witness, and went on without a last write

**Found by** the tester of the core, a model, first in a random run. The second release has it too, and there declares nothing.

**How it showed.** One store was cut off, and the other two acknowledged a write. All nodes were killed, and one of the two returned on a disk from just before that write, after the other had started. With the third it elected a leader. For up to 5 s reads said complete with 48 of 100 points, and other values replaced them.

**Cause.** A node saved the marks that it had seen once a second. So its disk could hold an entry, and know it to be committed, without the mark of the peer that had helped to commit it. It then vouched for that peer's old disk.

**Fix.** Unsaved marks go into the log in one write with entries. An [anchored](../../docs/architecture.md#replica-groups) write is on every voter, or a majority has logged a later entry, and with that the marks which committed it.

**Considered.** Having a replica that parts from its leader say so at once would shorten the wrong reads, and not end them.

**Cost.** About 100 bytes of log for each peer and write of entries, and no further sync. A write that took over half a second is not anchored, and keeps the old window.

**Test.** `TestTheStoreThatSharedALastWriteExposesTheOthersOldDisk` in `internal/sim/trial` loses points without the fix.
