# One judgement of health

**The problem.** Status came from each node's report on itself. With a store's inbound port firewalled, every write was a 503 for 90 s and status said "settled". With control
and one store lost, routers could still store three quarters of the lines, and all of them failed `/ready`.

| Option | Sees a one-way cut | With no traffic | Cost at 60 routers and 900 groups |
|---|---|---|---|
| Reports alone | No | Yes | None |
| Outcomes of real writes | Yes | No | None |
| Every router tries every group | Yes | Yes | 54,000 connections, which relays exist to avoid |
| **Each router tries a fixed share, at least 8 groups, and watches its writes** | Yes | For its share | 16 calls a router every 3 s |

The last was chosen from this table, without building the others. What it gives up: in a large cluster with no traffic, a cut between one router and a group outside its share is not seen.

A probe asks only what a write is asked before it is proposed: do you lead, and has the group room? It makes no Raft round, since a leader without a majority steps down within an
election timeout anyway. Trouble counts once it has spanned two rounds, so an election or a paused router raises nothing.

The severity belongs to the problem's kind, in one table, and a test holds the troubleshooting page to that table. Alerts use the same kinds, so they cannot disagree with the status.
