# A restart just after salvage had added a field failed reads for good

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** A crashed leader's tail added a field to a point that had just been sealed, and its block was made again. All stores were killed before their next checkpoint. Every read of that time then got a 503, and status was `ok`.

**Cause.** A restart drops the blocks that no checkpoint names, and the leader makes them again. It refused to for a block that is marked `reclaimed`, since it would lack points from the bucket. A block with a salvaged field has that mark too,
and passes it on to every merge.

**Fix.** The catalog now tells the two apart, and the leader makes an `amended` block again from its own points. The copy is kept until a checkpoint has the field, so salvage adds that again. One with points from the bucket is made again where the catalog's count can check it.
A block that only the bucket could give back is not amended until a checkpoint has it.

**Test.** `TestABlockWithAnAddedFieldIsMadeAgainAfterARestartOfAll`, also for a later merge.

**Cost.** A new key in the catalog, from cluster format 2.
