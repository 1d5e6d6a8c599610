# Writes wait as routers restart beside a retiring store

This is open.

**Found by** a test of the fourth release with 40 million meters, in three runs of three.

**How it shows.** The 6 busiest of 60 routers are killed, and restart 10 s later, just as a store is retired. Writes then have a p99 of 2.1 s, against under 1 s on `d5497f8`.

**A lead, from reading only.** Since `79c48662`, a team deals its groups among the relays that are up, by a remainder. So each router that goes or returns gives most of its team's groups another relay, whose lanes have no credit yet and may not know the leaders.
A returning router is used at once, before it has connections. A relay that takes 0.8 s is bypassed, and the points are sent again. Retiring a store moves leaders at the same moment.

**Attempt.** Only the groups of a relay that is down were dealt anew. On one machine with 32 cores, 72 stores, 60 routers and 40 million meters, the worst p99 of 10 s was then 166, 272 and 122 ms, against 145, 110 and 167 without the change. So it was not kept.
Those runs did not show the bug either. They had no heatwave, and far fewer groups than a cluster on separate machines. Nothing shows that it is gone.

**Test.** `test/known/long/writes-wait-as-routers-restart-beside-a-retiring-store.py` has the steps, and has yet to fail.
