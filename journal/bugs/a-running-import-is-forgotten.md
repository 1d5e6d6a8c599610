# A running import was forgotten

**Found by** the tester who kept a record of clients' requests, a model.

**How it showed.** After 2,048 small imports, a long one got a 404 for its commit.

**Cause.** Records were dropped by number, whatever their state.

**Fix.** From cluster format 4 the record lists the edits that are spared: those that run, and those that ended within the last 512 edits, whose senders may ask again. A flag on each record would not do, since a node that lags never hears of a record that has gone.

**Test.** `TestARunningImportStaysOnRecord`.

**Cost.** With over 2,048 such edits, a new one is put off until some end.
