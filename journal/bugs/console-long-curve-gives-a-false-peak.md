# A long load curve gave a false peak and old figures

**Found by** the tester of the console, a model.

**How it showed.** Over 30 days a peak of 50 was "24.6", the latest was hours old, and a new feeder had "no load".

**Cause.** A mean of 65 minutes was given as an instant, and only whole steps were read.

**Fix.** Each figure names its span. The time after the last step is read by the bucket.

**Test.** `TestAFeedersFiguresAreTrue` runs in Chromium.

**Cost.** None.
