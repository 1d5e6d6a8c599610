# Energy queries jammed each other, and one that could never fit spun

**Found by** the tester of limits, a model.

**How it showed.** Of twelve load curves at once on a router of 1 GiB, seven to twelve got a 503. One meter's 2.6 million rows were tried on a store of 1 GiB until the query's timeout.

**Causes.** The query that had all its memory still had to queue for the read of its outskirts, behind those that waited for it to end. A store refused a page for good only beyond a constant of 128 MiB, though it may have less for all pages.

**Fix.** An inner query whose share has no room spends the memory of the answer that needs it. At first it always did, and a tester of the fix found small bills waiting 3 s behind large reports. A store refuses a page for good if it would not fit alone either.

**Tests.** `TestTheSmallQueryThatAnAnswerNeedsWaitsForNoLargeOne`, `TestTheQueryThatAnAnswerNeedsWaitsForNoneThatWaitForThatAnswer` and `TestAPageThatItsStoreCouldNeverHoldIsRefusedForGood`.

**Cost.** None.
