# Adding fields to a running cluster

New firmware had its whole lines refused, and a three-phase meter took 15 of the 16 fields. A field is stored as its place in the list, so a list that only grows changes no stored byte. The difficulty is that nodes hear of the longer list at different times.

| Who is behind | Option | Verdict |
|---|---|---|
| A router, with a line that has the field | Refuse it as before | A collector would drop the line for good |
| | **Confirm the settings with control first, as for tags** | Kept. While control is away, a misspelt field is a 503 and not a 422 |
| A leader, with a call that has it | Refuse the call | Other senders' points share that call |
| | **Fetch the router's view, as for an unknown partition** | Kept |
| A follower, which then leads, or salvages a copy | Control waits for all stores before routers take the field | One store that is down would block the change |
| | Apply waits for the view | The log would depend on control |
| | **A store takes every width from its own data** | Kept. `hot.Snapshot.Fields` is the widest of the window, the blocks and the annexes |

The dangerous mistake is silent: a scan with too few columns drops the others, and its count of points still matches. The comparison of late points, going cold, a backup's tail and salvage all took their width from the settings,
some of them once, when the replica opened.

Meters of three fields stored 1,295 thousand points a CPU-second in a cluster of 64 fields, and 1,262 in one of three, in one short run each.

A run under faults showed a change refused as a clash with the one before it, since the router had not heard of that yet. A router now asks control for its view before and after a change.
