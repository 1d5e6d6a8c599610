# A false Raft message or an unknown entry ended a node

**Found by** the earlier reviews, which listed it as a known limit. It takes a buggy or hostile store, or anyone who can connect under `--insecure`.

**Cause.** The Raft library panics at a message that breaks its rules. An entry of an unknown kind was taken for a later program's, and ended every node that applied it, again at each start.

**Fix.** A replica drops a message that no member could have sent (`consensus/plausible.go`). I took the rules from the library's panics that one message can reach.
An unknown kind of entry is treated as a malformed one already was. The replica asks control for the cluster's format, ends if that is too new for it, and otherwise refuses the entry.

I did not catch the library's panics and restart the replica. That would also hide a real breach of Raft's invariants.

**Tests.** `TestAFalseMessageEndsNoNode` in `internal/replication/consensus`: seven of its cases failed without the fix. `TestAnEntryThatMakesNoSenseStopsNoReplica` has its unknown kind back.
`TestAnEntryOfALaterProgramEndsTheNode` now raises the cluster's format, as a later program would have, and also requires that the entry is not skipped while control is away.

**Still so.** A member that lies consistently, such as with a well-made change that removes every voter, can still mislead its group or end its nodes. Raft assumes honest members, and [the manual](../../docs/security.md#limits) says that stores are trusted with the whole cluster.

**Cost.** A few comparisons for each message and entry.
