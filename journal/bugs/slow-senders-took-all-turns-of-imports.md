# Slow senders took all turns of imports

**Found by** the fixer of [a single slow upload](one-slow-upload-holds-up-all-other-imports.md), a model.

**How it showed.** While four clients sent points slowly, every other import through that router got a 503. Two slow JSON bodies did the same to large ones on their route.

**Cause.** A request took its turn, or its memory, before its body had arrived.

**Fix.** A body of 32 KiB or more first arrives in a file that has no name. Those files share the 1 GiB that answers in HTTP/1.0 have. If there is no room, the rest is read during the turn, so a full disk refuses nothing.

**Test.** `TestSlowSendersTakeNoTurnsOfImports`, and `TestASlowSenderHoldsUpNoOtherRequest`, which now has eight senders.

**Cost.** Such a body is copied through the page cache once.
