# After 64 changes of leader, a last copy was deleted unread

**Found by** the review of the last changes (a model).

**How it showed.** A loss was declared, and the group changed its leader 70 times. The store with the missing points returned. Its copy was removed with no salvage, and the gap closed.

**Cause.** A lineage listed 64 leaderships, and answered "holds" for any entry from before those. A test pinned that answer.

**Fix.** A forgotten leadership proves nothing. A copy that cannot be placed is salvaged whole, and a follower that cannot vet its leader stands aside.
That alone would let 64 ordinary elections cost a member its vote, or declare a false loss, so a lineage now lists 1,024.

**Tests.** `TestALastCopyIsSalvagedAfterManyChangesOfLeader`, and `TestAReignThatIsForgottenProvesNothing` in place of the pinned answer. `TestAMemberThatMissesManyChangesOfLeaderKeepsItsReplicas` guards the ordinary case.

**Cost.** A checkpoint's note grows to about 80 kB in an old group, and a heartbeat to a silent member to 15 kB, from cluster format 2. A store that misses over 1,024 leaderships has its whole copy compared,
and what has gone cold meanwhile is declared, though nothing may be lost.

**What is left.** A router's echo from before all listed leaderships is ignored. Any long-idle router has one, and nothing is deleted on its word.
