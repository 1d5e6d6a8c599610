# Salvage left a field in its copy if the point was sealed without it

**Found by** the review of the last changes (a model). The journal had admitted it.

**How it showed.** Later lines added a field to 100 points, and a majority forgot those lines. The store that had them returned after the points were sealed. The fields were never served again, and their span stayed declared.

**Cause.** Salvage adds layers, and no point may be in two blocks. So such a row counted as a conflict.

**Fix.** The leader collects the fields in memory, and merges their stack into a block that has them (`sealed/amend.go`). That is an ordinary `merge`, whose output is marked `reclaimed`, so that a replica serves its time only once it has the file.
Salvage offers the fields until it finds them in a block that the leader has checkpointed.

The first fix missed the reading of a single replica, which showed the old block until it had fetched the new one. An ordinary seed of the simulator found that. Such a read now waits for the block.

**Test.** `TestSalvageGivesASealedPointTheFieldThatItLacks`.

**Cost.** Each such stack is written again, once for every 262,144 points. It needs cluster format 2.
