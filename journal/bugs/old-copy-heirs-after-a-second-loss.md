# After a second loss, a group went on from a copy of its earlier history

**Found by** the developer who fixed [02](02-going-back-drops-newer-points.md) (a model), looking for the same mistake elsewhere. It was shown in the simulator.

**How it showed.** A group was rebuilt, took points that went cold, and lost all its replicas again. A store from before the first loss was up. `recover` went on from its copy, and the later cold points were not served, though the bucket had them.

**Cause.** With no member left, any copy could be the heir. One from before a rebuilding has a catalog that the later history does not continue.

**Fix.** With a cold store, such a copy shows control no log. The group starts again, takes up the later history from the bucket, and salvages the copy.

**Test.** `TestACopyFromBeforeARebuildingCostsNoColdPointAfterASecondLoss`.

**Cost.** If the only replica of a group that was just rebuilt is lost too, the other old copies come back by salvage, which is slower.
