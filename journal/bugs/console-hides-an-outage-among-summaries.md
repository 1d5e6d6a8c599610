# The console hid an outage among summaries

**Found by** the tester of the console, a model.

**How it showed.** An outage among summaries was a line.

**Cause.** Steps were judged by their distance, and not their counts.

**Fix.** Counts give the meter's interval, and empty time is measured against that. A summary with too few readings is named.

**Test.** `TestOutagesAreToldFromRatesInEveryRange` runs in Chromium.

**Cost.** Counts cannot tell an outage within one summary from a slower spell, so the note says "silent or slower" and the line is whole.
