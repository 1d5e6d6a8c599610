# Reads failed while the cold store was moved as the manual says

**Found by** this round's tester of the operator's tools, a model. Between `settings --cold-url` and the second copy, every read of what had gone cold during the first copy was a 503.

**Cause.** Stores turned to the new address at once, where those objects were not yet.

**Fix.** A query that finds an object missing tries the address that its store used before. The sweep and the scrub do not, so status says `cold_damaged` until the second copy has been made.

**Test.** `TestReadsGoOnWhileTheBucketIsCopiedToANewAddress`.

**Cost.** A store that restarts between the two steps does not know the old address, and fails those reads as before.

**Also tried.** I considered refusing the change while the new bucket lacks a live segment. A cluster with short retentions could then never be moved, and the documented steps would stop working.

**Open.** `test/known/store-that-restarts-while-the-bucket-moves-fails-reads.py` shows the restart, and is expected to fail. A fix would keep the old address in the view.
