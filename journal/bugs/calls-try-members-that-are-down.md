# A call spent a third of its time on a member that was known to be down

**Found by** the tester who checked the record of requests, a model.

**How it showed.** With five replicas, one silent store and a leader that then fell silent, a read took 6 s.

**Cause.** Only a call's first attempt avoided the nodes that are down.

**Fix.** The search for a leader leaves them out, as long as they are a minority. Any majority then has a member that is asked, and that one names the leader.

**Test.** `TestACallWastesNoAttemptOnAMemberThatIsKnownToBeDown` in the simulator. It fails without the fix.

**Cost.** None.

## Two stores that fall silent together

The same tester found that neither is then known to be down. A read gave each a whole attempt, and took 5.4 s with a majority alive. `docs/promises.md` sets no time for a read, but the requirements want a point within 5 s.

With five replicas or more, once one member has been silent, any other must answer a ping within 0.5 s before it gets a read's attempt (`member/patience.go`). The same read takes 3.2 s.
`TestAReadWaitsLongForOnlyOneOfSeveralSilentStores` in the simulator fails without it. It costs such a read one more round trip for each member that it asks.

Shorter attempts were rejected, since they would end slow cold pages. Groups of three get no ping: a second silent member leaves them no majority, and on a full link a ping can be late.
