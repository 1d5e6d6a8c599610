# An interrupted restore could not be repeated

**Found by** the tester of the operator's tools, a model.

**How it showed.** `restore` was interrupted, and repeated a little later. It said on every try that the cluster was already formed with other settings, though it had not formed.

**Cause.** The command takes a longer cold retention if the source's would expire data at once, which depends on the time. Control refuses other settings once it has made the groups.

**Fix.** Until it has formed, a restored cluster takes a longer cold retention from a repeat. Going on with the first would have expired that data.

**Test.** `TestAnInterruptedRestoreGoesOnWithALongerColdRetention`, which fails without the fix.
