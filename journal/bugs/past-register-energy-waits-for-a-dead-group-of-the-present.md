# A register's past energy waited for a dead group of the present

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** Meters moved to another group, which died. Their energy of an earlier day, which that group never held, then took 8 s.

**Cause.** The search for [silent registers](silent-register-among-thousands-is-not-unplaced.md) lists later time, and waited for an election as any query does. So did the search for readings beyond a range's ends.

**Fix.** Such reads give a group half a second if control has lost most of its stores. The answer says `estimated`, since only that group could show a silent meter. A router that has stopped calling the group no longer fails the answer either.

**Test.** `TestPastEnergyDoesNotWaitForALaterGroupThatIsDown`.

**Cost.** Until control notices the death, which takes a few seconds, a query still waits.
