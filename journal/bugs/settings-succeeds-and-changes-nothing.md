# `settings` succeeded and changed nothing

**Found by** the tester of control and clocks, a model.

**How it showed.** A list of tags was taken back through a router that had been cut off. The command printed the new list, and the cluster went on merging two series.

**Cause.** The router went on from its old view, in which the list was already as asked. Control took an unchanged list for one that was not asked for.

**Fix.** The router changes settings only from a view that control has confirmed, and the request says whether a list was given.

**Test.** `TestAChoiceOfSeriesRulesThatIsMadeOnOldSettingsDoesNotSucceedUndone`, which fails without the fix.

**Cost.** None.
