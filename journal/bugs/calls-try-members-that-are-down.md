# A call spent a third of its time on a member that was known to be down

**Found by** the tester who checked the record of requests, a model.

**How it showed.** With five replicas, one silent store and a leader that then fell silent, a read took 6 s.

**Cause.** Only a call's first attempt avoided the nodes that are down.

**Fix.** The search for a leader leaves them out, as long as they are a minority. Any majority then has a member that is asked, and that one names the leader.

**Test.** `TestACallWastesNoAttemptOnAMemberThatIsKnownToBeDown` in the simulator. It fails without the fix.

**Cost.** None.
