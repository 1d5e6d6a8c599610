# An import of labels whose answer was lost ran twice

**Found by** the tester of the fixes to orders and clocks, a model.

**How it showed.** The second time undid a later import, and both commands exited 0.

**Cause.** The repeat of an import that was carried out gets a 412. The client took that for "nothing was done", and renewed its ticket.

**Fix.** It renews a ticket for labels only while every attempt has been answered with a 412. Otherwise it fails, and says that the import may have been made.

**Test.** `TestAnImportOfLabelsWhoseAnswerWasLostIsNotMadeAgain`.

**Cost.** An import that took effect but lost its answer now exits 1. Receipts beside the labels would let it exit 0.
