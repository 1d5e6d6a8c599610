# Reads hung when a store died beside a full one

**Found by** a tester of the fixes, a model.

**How it showed.** A backlog filled one of three stores, and another was killed. A read got no answer within 20 s, though a stuck group should fail it in 8.

**Cause.** A new leader that could not commit admitted each page, called it pending after 0.75 s, and failed it after 1 s. Each pending page renewed the router's 8 s.

**Fix.** A leader that has not committed in its term, has no open machine, or has applied nothing since a read last gave up, waits for its group before it admits a page. Such pages also no longer hold the turns of other groups' large answers.

**Test.** `TestAReadFailsInTimeIfItsGroupsNewLeaderCannotCommit`.

**Cost.** Each page takes the replica's lock once more.
