# With two replicas, an empty disk waited for an operator

**Found by** the tester of the operator's tools, a model.

**How it showed.** One store came back on an empty disk. Its groups served nothing until `recover --group`, though their other store had run on. An old or damaged disk healed by itself.

**Cause.** Control rebuilt a group by itself only if every missing member had left a copy.

**Fix.** With `--replicas 2` it also does so once the other voter runs, and the missing member's store has joined on a new disk.

**Why that is safe.** Nothing is committed without both voters, so the one that runs has everything, and the other's former disk could not have gone on alone.
It lacks something only if its disk has gone back too. That is two bad disks at once, which the rebuilding after a damaged disk does not bear either, and for which `recover` declared nothing.

**Test.** `TestAnEmptyDiskAmongTwoReplicasNeedsNoOperator`, which fails without the fix. The tester's script holds.

**Cost.** None.
