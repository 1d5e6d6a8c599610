# How does an old disk learn that the cold store has moved?

**The problem.** A store that starts without control may pledge once the bucket shows that it has given no fence alone. On an old disk it looks in the bucket that its old view names. The promises listed one misplaced point as having no fix: a disk from before two moves, whose first bucket was away as the cluster left it.
That is one old disk and ordinary faults. A simulator test misplaced the point. So did a second one with a single move, since a former service that answered "not this cluster's" was taken to be gone for good, and then got its volume back.

| Option | Outcome |
|---|---|
| Note each lone fence in every former bucket | Not built. One dead service would end lone fences for ever, and each needs all services at that instant |
| No lone fence until every former bucket has noted the departure once | Safe, but a move is the cure for a bucket that is gone, and then the wait never ends |
| The store asks its peers for their views before it trusts its look | Not built. One group with two dead members would stop the store's pledges for all its groups |
| **No lone fence until each former bucket has that note, or every node has saved the move. A pledge that notes have proved does not count in a view with a later move** | Chosen. Control already waits for just that before it records an order |

The second half makes the first one's exit safe. Whoever uses a pledge needs those of the store's peers too, and a view as new as theirs. One of them has the move, so the old disk's look in the wrong bucket counts for nothing.
`model/moves.pml` holds in 944 states, and six weakenings fail. One of them is a deposit that was made on such a look, which would have carried the false proof over a restart.

**What it gains and costs.** A former bucket need answer only once, where it had to answer at each lone fence. A range waits for `recover` only if that bucket and some node have both been away ever since the move. The stores' own notes of a departure, with their minute of retries, are gone.
A node that is being retired now counts until its replicas have left it. Control also used to give up on a former bucket at the next move, and now keeps trying each.

## A recovery that never hears of the move

If all survivors are on disks from before the move, and the former bucket took no note of it, they [cannot tell](no-fix.md#orders-witnesses-and-recovery). But a node that returns later can, and its orders were ignored, since the record was taken to cover them.
They are now listed for the same choice as any other, even after `--accept-loss`, since the operator was told that none was missing. The move itself is only named. That bucket lacks what the recovered cluster has uploaded since.
