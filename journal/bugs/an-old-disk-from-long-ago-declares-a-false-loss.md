# An old disk from over 1,024 leaders ago declared a false loss

**Found by** the tester of replication, a model.

**How it showed.** A store returned on such a disk, and reads of its hot time said `lost` for good.

**Cause.** A leadership that the lineage no longer lists matches nothing, which was taken for an entry that the group lacks.

**Fix.** An old or damaged copy that lies wholly before the lineage counts as held, unless the group has been rebuilt since. Its replica went on from that state, and compared its log with each later leader. A loss that was declared for it closes by itself.

**Test.** Cases in `TestVerdictsOnACopy`, which fail without the fix.

**Cost.** None.

**What is left.** A sound store that was away for 1,024 leaders has been compared with nobody. It is salvaged, and points that have gone cold meanwhile are still declared, for an operator to judge.

Three ways to end that were weighed, and none was built. A longer or thinned lineage only moves the limit. Keeping the copy with no loss declared would let reads say `complete` after a real fork.
An exact answer needs the forgotten leaderships in a file that checkpoints carry, which is a new format. [That was built later](a-sound-store-from-long-ago-declares-a-false-loss.md).
