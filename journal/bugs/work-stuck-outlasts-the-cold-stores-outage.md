# `work_stuck` outlasted the cold store's outage

**Found by** a tester of the fix that added `work_stuck`, a model. That fix caused it.

**How it showed.** After an outage of 75 s, health stayed `degraded` for up to a minute, and blamed the store.

**Cause.** A chore of the cold tier rests for up to a minute after a failure. Its record of failures was hidden by the outage's own problem, and showed once that had ended.

**Fix.** Failures are forgotten while the probe finds the bucket failing, which health reports by itself. Waking the chores as the bucket returns was rejected: all groups would call it at once, and the false problem would still show until each had finished.

**Test.** `TestNoWorkCountsAsStuckForAnOutageThatHasEnded`, in the simulator.

**Cost.** A chore that is stuck for another cause is reported again only a minute or two after an outage.
