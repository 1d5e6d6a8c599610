# Reads failed while the cold store was moved as the manual says

**Found by** a tester of the operator's tools, a model. Between `settings --cold-url` and the second copy, every read of what had gone cold during the first copy was a 503.

**Cause.** Stores turned to the new address at once, where those objects were not yet.

**Fix.** A query that finds an object missing tries the bucket's former address, which the view keeps. The sweep and the scrub do not, so status says `cold_damaged` until the second copy has been made.

**Test.** `TestReadsGoOnWhileTheBucketIsCopiedToANewAddress`.

**Cost.** One more key in the view, from cluster format 2 on. A read of an object that is really lost also asks the former address, for good.

**Also tried.** I considered refusing the change while the new bucket lacks a live segment. A cluster with short retentions could then never be moved, and the documented steps would stop working.

**The first fix** kept the old address in each store's memory, so a store that restarted between the two steps failed those reads. The test now cuts the power of all.
