# Planned restarts caused outages

**Found by** the tester of control and recovery, and the tester of the operator's tools. Both were models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new group was founded on two stores that had been cleared to stop | Stores in maintenance were skipped only for groups that exist | They are always skipped, and with too few others no group is founded | `TestNoGroupIsFoundedOnStoresInMaintenance` |
| `rolling-restart.sh` restarted a store although `maintenance` had refused | It took every refusal for that of a cluster too small to keep a majority | It goes on only after that one. It repeats any other, and stops when its patience ends. Control gives a refusal that waiting would cure first | `TestARollingRestartStopsAtANodeThatMaintenanceRefuses` |

Each test fails without its fix.
