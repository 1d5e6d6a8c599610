# Nodes whose hosts take their time

## The problem

On separate machines about half of the hosts lose 20 to 60% of their time in spells of 10 to 30 s, and a few for many minutes. An idle store lost 33 to 44%, so it is not their own load. A node that is merely full loses 13 to 23%.
Such a node may still show 30 to 40% idle, so nothing that goes by spare time noticed it. But its stalls made the tail:

- One router of 18 lost 56%. Its own requests had a p99 of 1,060 ms, and it had over 1% of all requests, so it decided the cluster's.
- It was also a relay. Its team's calls had a p99 of 180 to 230 ms, and the other teams' 120.
- A robbed leader kept its lead until it had no idle time at all.

The hosts were noisier than when the release was measured. `4c6f07b7` itself had 13 of 16 windows late in three minutes of `heat.plan`'s heatwave, with stores that lost 10% on average. This code, before the change, had 15 of 16 with 19%.

## Options

| Option | Outcome |
|---|---|
| Clients choose the router with the fewest open requests | Not built. A collector has one request open, and stays with one router so that its connections are few |
| Control marks such nodes in the view | Not built. Spells are short, and every node would fetch each change |
| A router that is short of any time sends clients away | Not built. In an overload all are, and clients that move open connections |
| **Each node counts its own stolen time, and says so** | Kept |

Only a third of a client's routers and half of a team are passed over, so the rest have room. A stock client does not know the header, and gains only by the relays.

## What each part gained

One build switched the part on and off every 40 s by the wall clock, so both met the same hosts. Each figure is over 16 windows of 10 s, or 12 for the first, since clients stay away for 15 s.

| Part | Traffic | Middle p99, ms: off; on | Worst: off; on |
|---|---|--:|--:|
| Routers | Large scattered requests, 25 stores and 18 routers | 495; 330 | 1,056; 935 |
| Stores | Large regional requests, 15 stores and 9 routers, 4 M points/s | 325; 237 | 1,345; 399 |
| Stores | Collectors, 21 stores and 22 routers | 296; 289 | 623; 427 |

These are single runs, and the windows of one design differ by more than the gain. A fourth, with scattered ids at 4 M points/s, was stopped before its report. It fell 6 to 8 s behind three times, each time while the stores' part was on.
Each time a full or robbed leader's other members were robbed or full too, so no lead could have moved. That needs the autopilot.

## Where the routers are nearly full

In `next.plan` the routers were 56% busy on average before any fault. Clients avoided some that lost only 16 to 27% and were 70% idle. That loaded the others until their hosts throttled them, and after a cut the senders did not catch up.
How much of that the avoiding caused was not measured. A router now says when it is over 65% busy, and a client that hears so avoids none for 15 s.

## Left-out routers

A robbed router relays for no other. At first that also took it off the beat, so it sent to every store by itself. In `main.plan` a store's messages rose from 1,200 to 2,000 a second, and senders fell 51 s behind.
Since `b21be7f6` such a router stays on the beat, and the next run held its load at that point.
