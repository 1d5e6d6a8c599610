# The console drew gaps after a heatwave

**Found by** the tester of the console, a model.

**How it showed.** 90 s at the usual rate, after a heatwave, were 6 gaps.

**Cause.** A rate needed 8 intervals in what was read.

**Fix.** Five like ones are enough, or three at an end. A long last interval is compared with the 6 hours before the range.

**Test.** `TestOutagesAreToldFromRatesInEveryRange` runs in Chromium.

**Cost.** Five outages of one length in a row pass for a rate.
