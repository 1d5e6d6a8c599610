# A delete never passed beside a router without control

**Found by** a tester of the fixes to tickets, a model. It was a regression of tickets.

**How it showed.** With two routers in `--url`, of which one was cut off from control, a `delete` with no `--to` failed every time, with a 412. Nothing was erased.

**Cause.** The client renewed its ticket at the sound router, and then took the order to the other, whose turn it was. That held it for 5 s, after which the ticket was too old for a delete up to the present.

**Fix.** The order goes first to the router that renewed its ticket.

**Test.** `TestARenewedTicketIsNotTakenToARouterThatWouldLetItAge`.
