# A paused router carried out an old order when it woke

**Found by** the testers of the clients and of control, both models.

**How it showed.** A request waited in a paused router, succeeded at another, and was later overruled. The router woke and did it again. That revived a revoked token, ended a new one, shortened a retention, or put old labels back.

**Cause.** A request that is harmless to repeat at once was taken to be harmless at any time.

**Fix.** Each order bears a ticket: an id, and the revision that its sender saw. Control keeps a receipt for each order. It answers a known id from that, and refuses a ticket that is older than any receipt. An order that changes nothing, or finds no such token, leaves a receipt too. Labels do the same with their version.
For a caller that sends no ticket, the router takes one, and only then asks the socket whether the caller still waits. A pause after that look does no harm, since the ticket is older than the look.

**Test.** `TestAnOrderThatArrivesAfterALaterOneDoesNothing` delivers every kind of order late, and fails for a route that it does not know. `TestAPausedRouterDropsOnlyTheOrdersWhoseCallersHaveLeft` has callers with no ticket. Both fail without the fix.

**Cost.** One more round trip for each order. Orders that are given at once take turns. A caller that half-closes its connection waits a second or two. The guard needs cluster format 4.

**Not done.** A deadline fails if the router pauses just after it has looked. A final refusal of every overtaken order would fail parallel commands, so a sender that still waits renews its ticket.

**What is left.** A request with no ticket that a proxy delivers again [looks like a new one](a-request-without-a-ticket-is-carried-out-again.md). A scheme change needs none, since it names partitions that any later change of them ends.
