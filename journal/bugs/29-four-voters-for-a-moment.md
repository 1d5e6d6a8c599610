# A group had four voters for a moment, and one more fault stopped it for good

**Found by** the tester of replication and disks. A replacement store that died just as it was promoted stopped groups whose two other replicas never failed.
So did one store alone, which started on an empty folder, then on its own disk, and then died.

**Cause.** A newcomer was promoted first, and the old voter removed a tick later by three votes of four. The order was reversed only for a voter whose disk was lost.
One that was merely down, or that its own node had ended in favour of the newcomer, still counted.

**Fix.** The leader removes a leaving voter first if it is silent, stuck, on a lost disk or on the newcomer's own node (`promotion` in `consensus/leadership.go`).
So a group has four voters only while all four are on distinct stores and the leaver answers. A new leader waits one election timeout before it takes silence for death.

Joint consensus would close the step entirely. It needs a new kind of entry, and a second set of voters in checkpoints, reports and recovery, so I did not use it.

**What the fix first broke.** It also removed first a leaver that was short of room, and never looked at the other voters. The tester of this fix retired such a store while another was dead.
The leaver helped to commit its own removal, which left one living voter of two. Now a leaver that is silent, stuck or nearly full goes first only while most of the others have just been heard.
`TestALeaverThatIsShortOfRoomKeepsItsVoteWhileAnotherMemberIsDead` fails on the first form. My second form always let a nearly full leaver keep its vote, which brought the first bug back for it,
as the same tester showed. `TestAFullStoreIsVotedOutBeforeItsReplacementVotes` fails on that.

**Tests.** `TestANewcomerThatDiesAtItsPromotionStopsNoGroup` and `TestAStoreNeverHasTwoVotesInAGroup` in `internal/sim/trial`. Both fail with the old rule.

**Cost.** While a dead voter is replaced, the group has two voters for one round of its log, since the promotion is proposed as soon as the removal is committed. At first that waited for a tick, in which the tester of this fix managed a kill. If one of those two is then lost for good, the return of the dead store
no longer restores the majority, and the group needs `wattshed recover`. No acknowledged point is lost by that, since both voters hold all of them.
`TestAVoterThatReturnsStandsInForOneThatDiedDuringItsReplacement` shows that, and is expected to fail.
