# A zone that takes routers with it, and its return

## The cut

A client of a router that was cut off waited 2.6 to 3.8 s. The groups had new leaders after 0.5 to 0.6 s, so all the rest was in finding another router.

| Step | Was | Now |
|---|---|---|
| The router suspects a cut | When control had been silent for 1.5 s | When a call has waited 0.15 s and no other is answered |
| It makes sure | No leader answers in 0.4 s. Those of its own zone did, until they stepped down | No leader that a majority confirms answers in 0.18 s |
| The client checks | After 0.5 s or four times its last wait, then every 0.5 s | After 0.5 s or one and a half times that wait, then three more times in the next 0.5 s |
| A relay beyond the cut is left | After 0.8 s | After 0.45 s, if it does not answer a ping |

I did not have the router refuse what it holds as soon as it suspects a cut. A lone router would then refuse writes after any glitch of half a second.

With three stores, a router in each zone and 1.7 M points/s, on a busy machine: the router's part alone gave a p99 of 1.06 s, since the first check came just too early. With the further checks it was 0.71, 0.75 and 0.86 s, and the longest
writes took 0.90, 1.15 and 1.48 s. That tail was the factor of four, after a request that had waited for the election.

## The return at 1,000 processes

[Three remedies](thousand-processes.md) had been listed. A profile of the return at 300 processes showed something else. A router that has lost control asks every store for its pledge. When the cut heals, each answer shows a newer view,
and the router pulled all that it had missed from each of them at once. At 100 nodes it received 39 times what it had missed. At 1,000 that would be about 900 times a megabyte of JSON, for each of 20 routers.
Any router that missed control for 1.5 s under that load began to do the same.

| Remedy | Outcome |
|---|---|
| Such pulls take turns | Kept. The router now receives under five times what it missed, pledges included |
| Improve working lists of witnesses slowly | Kept, as 64 every 4 s and not 8 in each round, since every revision costs each node a sync |
| Encode an update once for all who ask from one position | Kept. Not measured by itself |
| A longer timeout for a node that is far behind | Not built. A node does not know that it is, and a long timeout would also hold it at a dead member |

At 300 processes the first four seconds after the return took 13.2, 12.8, 12.1 and 10.5 cores before, and 14.2, 10.5, 9.6 and 8.7 after, against about 8.7 otherwise. That is one run each, at the lowest priority.

**At 1,000 processes on 32 cores the return still overloads the machine.** In one run of `control.plan` on `4d93070e`, the p99 was 0.6 s before the cut, 1.6 to 1.9 s in it, and 17 to 18 s in all three windows after it.
Control changed its leader twice, where it had held 6 and 16 elections, and marked only as many nodes down as the zone has. Its leader took at most 46% of a core over 5 s, and the audit was clean. I have no profile of that run.

## The return on 198 machines

With 60 routers and 25 M points/s, one handover after the return set off a storm of 19 s, with waits of 23 s. Six stores were full, and sent 3,100 packets but only a megabyte a second. Every router asked every member
of a quiet group 20 times a second, and a packet costs 0.15 ms there. So the questions kept the groups quiet, and each new leader seemed choked and was deposed.

| Option | Outcome |
|---|---|
| A member holds a question until the leader changes | Not built. The questions are also how a leader learns that callers cannot reach it, and a held one would outlast its call |
| **Each router takes its share of 150 messages a second for each store, after a burst of 8** | Kept |
| **A follower's patience doubles from the third term in quick succession** | Kept. Only a table test covers it |

With 60 simulated routers, the last member of a group got 1,950 messages a second. Rationing questions, calls and scouts left 1,200, since most of the rest were the routers' own probes. With those too it is about 620, and a paused leader still costs under 1 s.

In the same run, routers beyond the cut used 35 to 43% of a core throughout. Clients that a full router had refused moved on to them, and a quick refusal did not count against a router.
Its answers now say that it is not ready, and after 3.5 s it refuses without parsing. While a relay is down, its team now deals out its groups anew, where each member used to call them all.

A second run, with these changes and 75 routers, had no storm. Two windows were late: the cut, with a p99 of 981 ms and a longest wait of 3.4 s, and the return, at 516 ms. The larger number of routers means that it does not show these changes alone.
The 3.4 s fits a client that tries one cut-off router after another, for half a second each, since a third of them are. A retry now goes to a router that the client has just found ready. That has been tested only on stubs.

**The rationing had a bug,** which showed on 2 of 45 seeds of the test with slow syncs. A leader takes itself for unreachable if its followers are asked about it and it gets no call. Its own question could now be held back while theirs went.
Asking it more often made that 15 of 100. A question now tells a follower to pass it on only if the leader has just been asked too, which left 3. The rest came from one missed tick being enough for a leader that was late anyway. It now takes three.
