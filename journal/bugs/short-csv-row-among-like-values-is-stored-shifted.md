# A short CSV row among like values was stored shifted

**Found by** the reader of the manual, a model, which admitted it.

**How it showed.** A file of three phases' voltages often left out its last cell. A row that had lost its first was stored under the wrong phases.

**Cause.** A short row was believed unless its last value fitted a later column far better.

**Fix.** It is also refused if that value fits the next column at all, and its meter has longer rows. Meters with fewer phases are still read.

**Test.** `TestAShortRowAmongLikeValuesIsReadOnlyIfItsMeterHasNoLongerOne`.

**Cost.** The sound short rows of such a file look the same, so they need `--short-rows`.
