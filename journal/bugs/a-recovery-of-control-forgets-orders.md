# A recovery of control forgets orders

**Found by** the tester of the operator's tools, a model. Another found the forgotten loss.

**How it showed.** Control was recovered from a member that had been down. With every disk back, a delete was undone, a revoked token worked, a retention was shorter, one field's values were served as another's, or a known loss was gone.

**Cause.** The recovered view outranks all others, and a node that returned dropped what it knew.

**Fix.** The recovery marks each silent member and store as unheard. A node keeps a bequest of the view that it drops, and control merges it. Until then nothing ages, and no edit or field is added, so a lost delete keeps its number and a lost field its place. Tokens carry the revision that granted them, which tells a revoked one from a newer one without tombstones.

**Test.** `TestOrdersThatARecoveryOfControlLostComeBackWithTheSilentNodes`, `TestNothingAgesByTheRetentionsThatARecoveryOfControlWentBackTo`, `TestABequestBringsAKnownLossBack`, `TestABequestOutlastsARestart`.

**Cost, and what is left.** Ageing, edits and new fields wait for the silent nodes or for an operator. While those nodes are away, a revoked token works and erased readings can show. The orders in the bucket's manifests and in routers' views are not read, so they are lost if the other disks are. Other kinds of order are not merged. Nothing changes below cluster format 4. Later fixes bring back [the orders in the bucket](orders-that-only-the-bucket-knows-are-forgotten.md) and [all settings](a-line-with-a-lost-field-is-refused-for-good.md). Another brings back [those of a router or after `--accept-loss`](orders-of-a-router-or-after-accept-loss-are-forgotten.md). [Notes of the orders in the cold store](erased-readings-show-after-recover.md) were tried and undone.
