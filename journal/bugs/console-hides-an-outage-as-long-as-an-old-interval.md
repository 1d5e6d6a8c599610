# The console took an outage for an old rate

**Found by** the tester of the console, a model.

**How it showed.** An outage as long as an earlier interval of the meter was drawn as a line.

**Cause.** Any rate held anywhere excused it.

**Fix.** One long interval between short ones is a gap.

**Test.** `TestOutagesAreToldFromRatesInEveryRange` runs in Chromium.

**Cost.** None.
