# The lead circled between members with a long uncommitted log

**Found by** the simulator with small thresholds, in seed 2000000007 at `0dd0e839`.

**How it showed.** Two survivors passed the lead to each other 150 times a second, and committed nothing. After 1,024 elections their lineages no longer met. One stood aside, and a false loss followed.

**Cause.** A leader with over 256 entries to apply hands over at once to a member that is current. A follower called itself current if it had applied all that it knew to be committed, however long its log was.

**Fix.** A member that is as far behind the start of the newest leadership says that it is behind.

**Test.** `TestTheLeadDoesNotCircleBetweenMembersWithALongUncommittedLog`, with the usual thresholds. Without the fix it takes 996 elections.

**Cost.** One comparison for each remark.
