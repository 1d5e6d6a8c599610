# Planned restarts caused outages

**Found by** the tester of control and recovery, and the tester of the operator's tools. Both were models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new group was founded on two stores that had been cleared to stop | Stores in maintenance were skipped only for groups that exist | They are always skipped, and with too few others no group is founded | `TestNoGroupIsFoundedOnStoresInMaintenance` |
| `rolling-restart.sh` restarted a store although `maintenance` had refused | It took every refusal for that of a cluster too small to keep a majority | It goes on only after that one. It repeats any other, and stops when its patience ends. Control gives a refusal that waiting would cure first | `TestARollingRestartStopsAtANodeThatMaintenanceRefuses` |
| A store that came back at a new address passed `/ready`, and took its groups back, while its name still led to the old one | Both went by its replicas alone, which catch up over connections that it dials | A store dials its own name at the start. If that fails, it is not ready and asks for no lead until 30 s after the first call reaches it, or for 2 minutes at most | `TestANodeWaitsOnlyForANameThatDidNotLeadToItAtOnce`, `TestAStoreThatCannotBeCalledYetIsNotReadyAndTakesNoGroupBack` |

Each test fails without its fix.

**Cost.** A store whose name lags, or whose network lets it not call itself by name, is ready 30 s later. One that advertises an IP address never waits.
A store whose own resolver is fresh while a router's is stale does not notice.
