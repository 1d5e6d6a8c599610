# A drill's recovery stops the cluster

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** A drill rehearsed `recover` at a standby site. When the cluster later moved there without one store, the others refused every read and write.

**Cause.** The drill's note of a new incarnation stayed in the bucket, under the number that the site's addresses give. Only a store of that name would have removed it.

**Fix.** A note has a hash of its writer's address. After a move, it counts only if control has recorded that store at that address. A store that has got so far removes its namesake's note.

**Test.** `TestADrillsRecoveryDoesNotStopTheClusterThatMovesToItsSite`.

**Cost, and what is left.** In a cluster that has moved, a store that is recovered beyond a cut and at yet another address does not stop the other side.
