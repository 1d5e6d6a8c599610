# Writes wait as routers restart beside a retiring store

This is open. It has no test, and has had no attempt.

**Found by** a test of the fourth release with 40 million meters, in three runs of three.

**How it shows.** The 6 busiest of 60 routers are killed, and restart 10 s later, just as a store is retired. Writes then have a p99 of 2.1 s, against under 1 s on `d5497f8`.

**A lead, from reading only.** Since `79c48662`, a team deals its groups among the relays that are up, by a remainder. So each router that goes or returns gives most of its team's groups another relay, whose lanes have no credit yet and may not know the leaders.
A returning router is used at once, before it has connections. A relay that takes 0.8 s is bypassed, and the points are sent again. Retiring a store moves leaders at the same moment.
