# After `recover` took a replace, a complete read had the old value

**Found by** the script for a superseded correction, on real processes. It was meant to show something else.

**How it showed.** A store missed a replace, and the two others were lost. `recover` listed that replace, and the operator took it. Reads then gave the old value and said that they were complete, until the bucket or a returning store showed otherwise.

**Cause.** A rebuilding that an operator has ordered declares a loss only on evidence. The record of orders has no rows, and nothing counted it as evidence. The manual told the operator to repeat the replace, but no reader was told.

**Fix.** Taking an import or a replace is noted until every group has a leader. A group that is rebuilt meanwhile without some members declares a loss that is not proven. It ends when those return, or with `recover --accept-loss`.
The record does not say which meters an edit touched, so each such group declares one. Groups that kept their majority have the rows, and declare nothing.

**Tests.** `TestAGroupThatIsRebuiltWithoutATakenReplaceDeclaresALossUntilThatIsBack`, and `dropped-replace-returns-by-salvage.py` without its trigger.
