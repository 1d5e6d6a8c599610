# Erased readings show, and a revoked token works, after `recover`

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](a-recovery-of-control-forgets-orders.md).

**How it showed.** Control was recovered from a store that had missed a delete. Reads gave the erased readings until a node returned that knew of it.

**Cause.** Outside the nodes, only manifests had orders. They have no tokens, a group with nothing in the bucket writes none, and only a rebuilt group reads one.

**Fix.** [The record of orders](../record-of-orders.md). `test/fixed/recovered-control-shows-erased-readings-until-a-node-returns.py` holds.

## An attempt that was undone

The first store that was up put the settings, tokens, revoked hosts and edits in the cold store, about a second after each order. A control whose orders were in doubt took them from those notes. The script and a new trial held.
A first version had the store send them. `recover --accept-loss` and a delete then overtook them in some seeds.

The tester of the fix ran a drill on copies of the disks, at the cluster's addresses and on its bucket, and deleted a meter there. The real disks came back, but for two of control's. `recover` took the drill's note, and erased the real readings for good, though all three stores held them.
Such a drill has the cluster's id, site and incarnation, and a later revision. So its note is the very object that the lost members would have left, and no rule that reads it can tell the two apart.
The old bug destroys nothing, so the notes were taken out, with their call and the tokens' hashes in the bucket. No release wrote any.

Hiding a noted delete's readings until a node or an operator confirms it would be safe. That takes a new state of an edit, and was not built. It would not help where the order has yet to reach the cold store, since the survivors are then just as they would be had it never been given.

**Test.** `TestARecoveryOfControlDoesNotCarryOutADrillsDelete` fails with the notes.
