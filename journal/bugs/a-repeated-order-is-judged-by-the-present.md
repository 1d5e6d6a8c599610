# A repeated order did not get its first answer

**Found by** the tester of the core, a model.

**How it showed.** A change of the settings was repeated with its ticket after another change. It got a 409 or a 400, though it had been carried out, or a 200 with the later settings. An overtaken one got those in place of its 412. A repeated maintenance with no nodes named whichever router answered.

**Cause.** The router checked the request, and made its answer, from the present state. Only control looked for the receipt.

**Fix.** Where its view shows that an order was carried out or overtaken, a router leaves the verdict to control (`Admin.Late`). For settings it then sends a request that changes nothing. The same skips a revocation's check of control's majority. Receipts keep the settings, and the nodes of a maintenance.

**Test.** `TestALateOrderIsJudgedByItsTicketAndNotByThePresent` fails without it. So does `TestALateRevocationIsJudgedByItsTicketAndNotByWhatIsLeftOfControl`.
That test also found a case that the first fix had missed. If the revoked host had come to lead control, the member that was asked judged by the present, and shut the host out again or gave a 409. It now looks for the receipt first.

**Cost.** Each of the last 256 receipts may hold a copy of the settings. Of settings or lists of nodes of over 8 KiB it holds [only a digest](a-repeated-change-of-long-settings-gets-later-ones.md).
