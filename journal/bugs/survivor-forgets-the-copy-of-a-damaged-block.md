# A rebuilt group forgot the bucket's copy of its damaged block

**Found by** the tester of the fixes to salvage (a model).

**How it showed.** A group was recovered from one stale survivor with a damaged block, while the cold store was down. When that returned, the survivor stood aside and the group was rebuilt again.
The block's points stayed missing, and declared, although the bucket had had them. So did those that the survivor had just made cold.

**Cause.** On taking over its lost history, a group forgot its own copies and stranded that history's. It then let go of those whose blocks it had, meaning to copy them again.
If that came before the download of the damaged block, no catalog named its copy any more.

**Fix.** Those copies become the group's own (`inheritCopies` in `catalog/stranded.go`), which also spares their upload.

**Tests.** `TestASoleSurvivorMendsABlockFromTheCopyThatItsLostHistoryKept` and `TestASurvivorKeepsTheLostHistorysCopiesOfItsBlocksInOrder` fail without the fix.
On real processes, 3 runs of 6 were rebuilt twice before it, and 2 of those lost such points. With the blocks of those two, none of 6 did afterwards.

**Cost.** The `resume` edit has another result, from cluster format 2.

**Limit.** Copies are kept only up to the first block that has none, since a restore takes their last time to mean that all before it is there. If the lost history had merged an earlier block and kept a later, damaged one, that one's copy is still let go. This was not shown.
