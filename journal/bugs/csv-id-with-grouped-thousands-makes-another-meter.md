# An id with grouped thousands made another meter

**Found by** the tester of the clients, a model.

**How it showed.** `12,345,678` was stored as a meter of its own.

**Cause.** The check for ids that a spreadsheet has changed knew no groups.

**Fix.** Such an id is refused. The tester also named `101.0`, which is still taken as it is written: sub-meters are numbered `101.0` and `101.1`, and those files are read rightly today.

**Test.** `TestIDsAreNeverChangedInSilence`.
