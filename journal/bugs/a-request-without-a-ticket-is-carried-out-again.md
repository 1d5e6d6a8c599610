# A request without a ticket is carried out again

**Found by** a review of the fixes to late orders, a model. **It is fixed for backups and exports, and cannot be for a caller that sends no ticket.**

**How it showed.** A proxy delivered an admin's request a second time. Backups and exports took no ticket even from the commands. So a late round could fill a URL that had been emptied, or prune by a `--keep` that a later backup had overruled.

**Cause.** Their rounds were taken to be harmless at any time, since they only copy.

**Fix.** Each round bears a ticket, and gets a 412 if control has a newer receipt. The start and the end of a backup leave one, as does the end of an export. The commands and the Go client renew a ticket while they wait.

**Test.** `TestALateRoundOfABackupOrAnExportDoesNothing`, which fails without the fix.

**A flaw in that fix,** found by a tester of the fixes. With two routers, renewals went to one and rounds to the other. If the first was cut off from control, a backup failed with a 412, as other orders could.
A ticket is now renewed at the router that found it stale, and a lasting 412 counts against the patience. `TestATicketIsRenewedAtTheRouterThatFoundItStale` fails without that.

**Cost.** One more round trip for each round, and a receipt makes other admins renew their tickets. While control is away, a round of an export takes up to 3 s more.
The work does not wait for its receipt, so an export that ends while control is away leaves none. Neither does one that was given up, until the next order.

**Why a request with no ticket cannot be guarded.** Take two histories.

1. An admin sets the retention to 30 days, then to 1,000, and then to 30 again.
2. An admin sets it to 30 days and then to 1,000. A proxy delivers the first request again.

The router receives the same bytes at the same moments in both, on a connection that is open. It must obey in the first, and so obeys in the second. Only the sender can tell them apart, by something that differs between its requests, and that is a ticket.
Refusing all requests with no ticket would end the bug, and break every program that follows the released manual.

`test/known/order-without-a-ticket-is-carried-out-again.py` shows it, and is expected to fail.

**Closed since.** Such a request now [gets a 428](../ask-first.md), and the script is in `test/fixed`, where it must hold.
