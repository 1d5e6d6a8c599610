# A recovered control reopens time that the feed called final

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** Control was recovered from a member that had long been down. A consumer of the feed never got the late readings and the delete that followed, and all its answers were complete.

**Cause.** Cluster time goes on from the survivor's, and floors follow cluster time. So the rebuilt groups dated changes in time that their lost histories had closed.

**Fix.** A group that is rebuilt while a node is unheard closes all time up to a late window before the present, by the clocks. Cluster time itself was left alone, since it would expire data on the clocks' word.

**Test.** `TestTheFeedGivesReadingsThatComeWhileARecoveredControlsTimeLags`.

**Cost, and what is left.** If most clocks are far ahead during such a recovery, live points of those groups count as late until that time, and reach the feed only then.
