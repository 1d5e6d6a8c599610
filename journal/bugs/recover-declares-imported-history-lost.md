# `recover` declared history lost that it then took back

**Found by** the tester of the operator's tools, a model.

**How it showed.** A group was rebuilt from a store that had missed an import. Reads had every imported point, and said `lost` for good.

**Cause.** The leader took the later manifest for a rollback, and declared its imports lost, one chore before it took up that manifest.

**Fix.** A rebuilt group declares no imports until it has chosen a history, or has asked an operator to. The imports of a history that it continues are not lost.

**Test.** `TestAnImportThatARebuiltGroupTakesBackIsNotDeclaredLost`, which fails without the fix.

**Cost.** None. A loss that an earlier release declared in this way still has to be accepted.
