# A group had four voters for a moment, and one more fault stopped it for good

**Found by** the tester of replication and disks. A replacement store that died just as it was promoted stopped groups whose two other replicas never failed.
So did one store alone, which started on an empty folder, then on its own disk, and then died.

**Cause.** A newcomer was promoted first, and the old voter removed a tick later by three votes of four. The order was reversed only for a voter whose disk was lost.
One that was merely down, or that its own node had ended in favour of the newcomer, still counted.

**First fix.** The leader removes a leaving voter first if it is silent, stuck, on a lost disk or on the newcomer's own node (`promotion` in `consensus/leadership.go`).
So a group has four voters only while all four are on distinct stores and the leaver answers. A new leader waits one election timeout before it takes silence for death.

**What the fix first broke.** It also removed first a leaver that was short of room, and never looked at the other voters. The tester of this fix retired such a store while another was dead.
The leaver helped to commit its own removal, which left one living voter of two. Now a leaver that is silent, stuck or nearly full goes first only while most of the others have just been heard.
`TestALeaverThatIsShortOfRoomKeepsItsVoteWhileAnotherMemberIsDead` fails on the first form. My second form always let a nearly full leaver keep its vote, which brought the first bug back for it,
as the same tester showed. `TestAFullStoreIsVotedOutBeforeItsReplacementVotes` fails on that.

**Tests.** `TestANewcomerThatDiesAtItsPromotionStopsNoGroup` and `TestAStoreNeverHasTwoVotesInAGroup` in `internal/sim/trial`. Both fail with the old rule.

**What the first fix left.** While a dead voter was replaced, the group had two voters for one round of its log. The tester of the fix killed one of them in that round, and the return of the
first store then did not restore the majority. No order of single steps avoids both that and four voters.

**Second fix.** From cluster format 2 the newcomer takes the leaver's vote in one exchange, by joint consensus (`consensus/membership.go`). With A and B staying, C leaving and D new, the majorities are then AB, ACD and BCD.
Every count of a majority asks both sets: for elections and commits the library does, and `conf.majority` for files, full disks, stuck logs and an impasse. Counting only the new voters would have
withheld entries from a full leaver that the old ones needed. A leader that the exchange votes out hands over before it ends it.

The first fix stays for format 1, whose programs pass over the new entries, and for groups of one or two voters.

**Tests of the second fix.** `TestAVoterThatReturnsStandsInForOneThatDiedDuringItsReplacement` kills either staying store at each of nine moments, and fails without the exchange. `TestAnExchangeOfVotersOutlastsARestart` and
`TestADeathAtAnyStepOfARetirementStopsNoGroup` do the like with a restart and a living leaver. `TestVotersAreExchangedInOneStepOnlyFromFormat2` in `consensus` guards the upgrade. The tester's script held on real processes, with its kill aimed at the exchange.

**Cost.** None in rounds of the log: there are two, as before. Two deaths at once still stop a group until either store returns.

**What the second fix first got wrong.** A model that tested it found two things.

- A report gave both sets as one list of voters. With four replicas, three of those five passed for a majority, so `recover` refused a group that could not elect. A report now parts them, and control counts as the group does. `TestHalfwayThroughAnExchangeAnElectionNeedsMostOfBothSets` in `control` shows it.
- Control ended the leaver's replica on the leader's word that the exchange was over. If that leader then fell silent before its followers knew, they needed a vote that was gone, so one fault stopped the group.
  I had seen that window, and only tried to narrow it with a message, which another rule then dropped. The leader now reports a removal only once a later entry is committed, since that shows a majority knows of it (`settledRevision`).
  In a quiet group that costs one more entry. `TestALeaderThatAloneKnowsTheEndOfAnExchangeStopsNoGroup` fails on 4 of its 16 seeds without it.

It raised two more by reading. Recovery took whole copies of the leaver and its successor for half of the group, though the two that stay are a majority without them. It now needs one more copy once the successor is known to have voted
(`TestALeaverAndASuccessorThatHasVotedProveNothingBetweenThem`). If no copy or replica that is present at the rebuilding shows that vote, the old count stands; that takes most disks lost in the second or two before control forgets the leaver.
And a leader that an exchange votes out found no heir if all the others were leaving too. It now takes any. That has no test.
