# Erased readings show, and a revoked token works, after `recover`

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](a-recovery-of-control-forgets-orders.md).

**How it showed.** Control was recovered from a store that had missed a delete. Reads gave the erased readings until a node returned that knew of it.

**Cause.** Outside the nodes, only manifests had orders. They have no tokens, a group with nothing in the bucket writes none, and only a rebuilt group reads one.

**Fix.** The first store that is up puts the settings, tokens, revoked hosts and edits in the cold store, about a second after each order. A control whose orders are in doubt asks for those notes, and does so before it rebuilds a group or accepts a loss.
A first version had the store send them. `recover --accept-loss` and a delete then overtook them in some seeds.

**Test.** `TestADeleteAndARevocationHoldThoughAllWhoKnewThemAreLost`. The script that first showed it holds. The older tests of lost orders now remove the notes, so that they still need the nodes and the manifests.

**Cost.** A listing, a read of the mark, an upload and a deletion for each order, at most once a second. A note has the whole record of edits, so its writer rests ten times as long as it took. The cold store holds the tokens' hashes. `recover` waits up to 5 s for a silent cold store.

## Why the rest stays open

If the order has not reached the cold store, the survivors are just as they would be had it never been given. A rule that hides the readings in the one case hides them in the other, so it would refuse all reads and all tokens after every recovery.
Waiting for the note before the answer would let an absent bucket put off a revocation. `test/known/recovered-control-shows-erased-readings-until-a-node-returns.py` now stops the cold store for the delete, and is expected to fail.

A cluster that has moved keeps no notes. A drill may have used its new addresses before, and the drill's deletes would then be carried out.
