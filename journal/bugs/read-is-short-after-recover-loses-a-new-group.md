# A read is short after `recover` loses a new group

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](points-of-a-lost-scheme-are-counted-twice.md).

**How it showed.** Control was recovered from a store that had missed a move to a new group. The other stores returned, and stopped as `forked`. A read of that group's hot point stayed empty and `complete`, and status listed no loss.

**Cause.** There were two. A forked store stops before it reports or salvages anything, so the points of all its groups stayed missing in silence, new group or not. And after the cure, a copy of a group that control does not know was never reviewed.

**Fix.** Before it stops, a forked node gives control its bequest, with the members and the partitions of its groups. Control takes the orders. It rebuilds each group that it has lost as one with no copy, so that the usual salvage and the search of the bucket apply. It declares a loss for each such group, and for the node's replica of each rebuilt one, in whichever groups own those meters now. The loss closes when the copies have been salvaged. A node that could not reach control repeats the call at its next start, or hands over the same after its cure.

**Test.** `TestThePointsOfAForkedStoreAreDeclaredUntilItIsCured`, with and without a new group. Both fail without the fix. The script that first showed it now holds, with its trigger and without.

**Cost.** A forked node runs for one more call, or 2 s if control has no leader. Until it is cured, reads of the time that was hot say `lost`. If it is wiped instead, that takes `recover --accept-loss`. The rebuilt group stays, with no partitions. The call is new in cluster format 4.
