# The fault run reported an outage with no page, after all stores were rolled back

**Found by** the fault run, with seed 3000 and only that disaster. It was an admitted limit of the release.

**What was seen.** In two runs on the code of that time, with nine rollbacks, every outage paged in time, and for as long as points were known to be missing. No single change is known to have brought that about.
The checker still complained, each time of the second after the operator had accepted the loss.

**Cause.** The checker joins failed requests that are under 2 s apart into one outage. In one run the next fault began 0.25 s after the acceptance. In the other, some writes waited a second while the run audited the replicas on four cores.
Health was rightly ok in between.

**Fix.** An accepted loss ends an outage, and later failures begin another. Both records then pass the check of health, and still count 12 and 15 outages. The product did not change.
