# Slow syncs and a dead store refuse writes

**Found by** the fault run at `a19f23b`, on four cores: `-lasting -seed 4103`, and `-lasting -small-disks -seed 4104`.

**How it showed.** Four stores' syncs took 0.6 s, and the fifth was dead. In both runs requests failed at every router for 20 to 50 s, beyond the 30 s in which the cluster must adapt. No check of the data failed.

**Cause,** not proved. While a voter is away a write takes about 2 s on such disks, and one with a conflict takes a further round of the log. That leaves little of its 4 s.
Twelve plain senders had no write refused. With 48 senders and conflicts, 110 of 416 and 237 of 356 were. I did not separate the two changes, or compare with `0e7b62a`.

**Open.** `test/known/slow-syncs-and-a-dead-store-refuse-writes.py` shows it. No fix was tried, and the fault run's limits stand.
