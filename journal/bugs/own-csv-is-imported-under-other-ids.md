# Wattshed's own CSV came back under other ids

**Found by** the tester of the clients, a model.

**How it showed.** Ids lost their spaces and apostrophes.

**Cause.** Every cell was trimmed.

**Fix.** A row spelt as Wattshed exports it keeps its id, or is refused for a quote.

**Test.** `TestIDsAreNeverChangedInSilence`.

**Cost.** None.
