# The supplied alerts never fired, or ended before their cause

**Found by** the testers of other programs' behaviour and of public reports, both models.

**How it showed.** If one scrape in eight failed, an overloaded transformer stayed `pending` for good. And the alert for an outage ended once the feeder had been dark for a day.

**Cause.** A failed scrape ends its series, which starts each `for` anew. The census of a feeder counted the meters that had been heard within a day.

**Fix.** Recording rules hold the grid's figures until a scrape succeeds, and the cluster's rules with a long wait bridge two failed scrapes. The census looks back three days, and a feeder whose outage is nearly that old keeps its count until half of it is heard again.

A longer lookback alone only moves the end, and reaches cold time, which warns. Holding the count from an outage's start would never let go of a feeder whose meters were switched to another.
What is left: a feeder that is given up while dark keeps its alert until that is silenced, or Prometheus is stopped for an hour.

**Test.** `TestAlertsLastAsLongAsTheirCause`, which fails without the fix.

**Cost.** The census looks three times as far for silent meters, and counts a replaced meter for three days.
