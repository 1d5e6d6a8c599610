# `maintenance` waited for good while another store was down

**Found by** the tester of years of data, with five replicas and one store dead. This is the last of the four cases of its row.

**Cause.** Control named a resting replica as the next leader. While a member is dead, a replica that rests went on resting whatever the layout said, so it never asked for the lead.

**Fix.** It wakes when control prefers it and the present leader lives (`called` in `consensus/duty.go`). A death alone still wakes no spare.

**Test.** `TestARestingReplicaTakesTheLeadWhenControlAsksThoughAMemberIsDead` in `internal/replication/consensus` fails without the fix.

**Cost.** One replay, where control has asked for a handover.
