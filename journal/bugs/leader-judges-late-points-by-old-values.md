# A new or a deposed leader judged late points by old values

**Found by** the tester of replication and control, and the one who followed leads. Both are models.

**How it showed.** Just after a replace or a delete, a line with the former value got a 204 and was not stored. A line with the corrected value and a further field was a `conflict` for good.

**Cause.** A batch of only repeats and conflicts needs no posting, so it was answered from the replica's own snapshot. That was sound while a stored value could never change. A deposed leader lacks its successor's edits, and a new one serves with up to 256 entries unapplied.

**Fix.** A batch is compared as a read is served: after `ReadAhead`. One with no posting lands only once the lead is confirmed. Confirming afterwards alone would have left the new leader's case. The list of histories, which a leader also gave by itself, is now read in the same way.

**Test.** `TestADeposedLeaderJudgesNoLatePoint` and `TestANewLeaderJudgesLatePointsByAllThatWasCommitted`, seen failing without the fix. A delete did not show the second case in the simulator, since another entry follows it and tells the followers of its commit.

**Cost.** A batch of late points waits until the leader has applied what is committed, and asks for a round of heartbeats, which it shares with reads and entries. A batch of only repeats waits for that round.
