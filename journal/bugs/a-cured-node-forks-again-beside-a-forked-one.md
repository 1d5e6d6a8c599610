# A cured node forks again beside one that is still forked

**Found by** the simulator's ledger of orders, in 7 of its first 40 seeds.

**How it showed.** One forked node was cured while a supervisor kept starting another. The first stopped as `forked` again.

**Cause.** A node with no view learns one from whoever polls it, and the forked node gave it the old history back.

**Fix.** A node with no view passes over an update that has the incarnation and the timeline on which it forked.

**Test.** `TestAfterARecoveryOfControlEachOrderHoldsOrIsInDoubt`, with `-first 9`.

**Cost, and what is left.** To take such a node back to the forked history, remove its file `bequests`. A forked peer with yet another timeline can still pass that on, so that the cure must be repeated.
