# An overtaken revocation shut out control's leader

**Found by** a tester of the tickets, a model, as a lead.

**How it showed.** A revocation with a stale ticket named the host that led control. The other members shut that host out for 30 s, though the order was then refused.

**Cause.** It was meant: a leaked leader could overtake every ticket, and so never be revoked. But a member could not tell that from a request that had only arrived late.

**Fix.** A ticket says whether it is a renewal (`Ticket.Renewed`, under cluster format 4). A stale first ticket gets its 412, and nothing is done. The commands and the Go client then renew it, and a renewed ticket unseats the leader even if it is stale.

**Test.** `TestOnlyARevocationThatIsStillWantedUnseatsControlsLeader` fails without it. It also checks that a leader cannot stay by overtaking every ticket.

**Cost.** One more attempt against such a leader. A renewed ticket that is overtaken too still costs an election, and keeps the host out for up to 30 s. A member sees the same ticket and receipts whether an admin or the leaked leader overtook it, so sparing the one would spare the other.
