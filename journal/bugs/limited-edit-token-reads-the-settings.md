# A limited editor could read the cold store's address

**Found by** the tester of clients, a model.

**How it showed.** `/v1/settings` refuses a limited token, but gave all of them to one of the scope `edit`.

**Cause.** An import parses and sorts its rows by the fields, the rules for lines, the retentions and whether there is a cold store, so that route was opened whole.

**Fix.** Such a token gets `hidden` for the address. The rest stays, and the manual now says so. Leaving out `replicas`, `autopilot` and `min_front` too was rejected: the released command validates the whole answer, and would stop importing.

**Test.** `TestAnEditorCorrectsItsOwnMetersAndErasesNothing`.
