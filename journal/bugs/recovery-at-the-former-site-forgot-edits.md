# A recovery at the former site forgot the edits since the move

**Found by** the tester of the operator's tools, a model. A cluster had moved, and its new site was the bucket's home. That site was lost, and `recover` ran on a disk at the old addresses. It listed no order, an erased reading came back, and an imported one was missing, with no doubt.

**Cause.** Each site has its own record of orders, and a recovery read only its own and that of its view. A rebuilt group likewise passed over the manifests of other sites, as those of a drill.

**Fix.** A site that an operator has made the home after the survivor's is the cluster, and no drill. A recovery reads those sites' records too, and a rebuilt group takes up their history. All later homes count, since an operator may well name the old site again before recovering there.

Reading the records of all sites would also cover a move that nobody announced with `sites --home`. But every discarded drill would then need a `--drop`, which rules out the cluster's own manifests from that slot on, and so causes a loss.

**Test.** `TestARecoveryAtAFormerSiteHasWhatWasEditedAtTheHome`.

**Cost.** One more listing for a recovery, and for each rebuilt group. The request about the record has a new key, which a store of the last release ignores.
