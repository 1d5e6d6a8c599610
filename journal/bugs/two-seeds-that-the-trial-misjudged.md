# Two seeds failed by the trial's own fault

**Found by** a run of new seeds. Both were traced on `8f602b28`, and pass there with only these changes to the trial.

## Seed 1700816: a read had a point that no one sent

A drill ran at the cluster's own addresses, with clocks three years ahead, and wrote that point. `restore` rightly asked which of two histories was meant. The trial's operator took the first, and kept it if any group's manifest came after the drill. One group had no manifest of the drill's, so the drill's history passed for the original's.

It now plans both, and takes the one with more groups from after the drill.

A restore of the drill's history does take the original's manifest for such a group. Nothing in the bucket tells the two apart there, and the promises list that case.

## Seed 10001800001: a replace got a `conflict`

A piece came in two requests, as its bucket expired. Three rows were `too_old`. The fourth came through a router whose view was a moment older, and was refused as too few to replace the bucket. Nothing was changed. The trial then gave the bucket's `conflict` to all four rows, and judged a whole bucket refused.

A row that was too old to be staged now keeps that outcome. The rest of its bucket counts as a part, which may conflict.

**Test.** `TestAWholeColdBucketMayConflictOnlyIfSomeOfItsLinesHaveExpired`.
