# A copy's farewell stopped the original's writes after a power cut

**Found by** the tester of the operator's tools, a model.

**How it showed.** A copy of the cluster was given a bucket of its own, and discarded. After a power cut that control did not survive, the original refused every live point until control returned.

**Cause.** The copy left its [note of a departure](../former-buckets.md) in the original's bucket. That name has no site, so the original's stores took it for their own, and waited for a view of the copy's revision.

**Fix.** A farewell also puts the move into its site's record of orders. A store whose view is from its present site heeds a departure only if that site's record has a move which the view lacks. That also mends the notes which buckets have already.
A name with the site would not have, and an old disk that starts at another site must heed them all.

One case is no longer seen in the bucket: the cluster goes to other addresses, moves its bucket there, and returns to the first. A disk from before all that is then exposed only by a view that has the move, as when the former bucket is gone. It would take two peers of its group that had missed that whole time.

**Test.** `TestADepartureCountsUnlessOnlyAnotherSiteHasLeft`.

**Cost.** A store that finds a departure beyond its view reads the orders since that view.
