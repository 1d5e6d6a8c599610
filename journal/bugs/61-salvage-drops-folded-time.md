# A returning store's points were never served once their scheme was folded

**Found by** the tester of years of data (a model).

**How it showed.** With no cold store, a store returned after 1,300 schemes. Its 100 points stayed in its copy, and their span stayed declared.

**Cause.** Salvage placed points by the view, which has only a coarse map of folded time.

**Fix.** Salvage asks control for the folded partitions, a day at a time. Holding folds back at a gap was the other way. It would let one gap grow every node's view without bound, and miss a loss that no one knows of yet.

**Test.** `TestSalvagePlacesPointsWhoseSchemeHasBeenFolded`.

**Cost.** Such a salvage needs control. If control was itself recovered and lost those schemes, the points still stay declared.
`test/known/recovered-control-cannot-salvage-folded-time.py` shows it.
