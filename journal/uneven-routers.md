# Why did 60 uneven routers on a few cores fall behind?

## The problem

A tester saw a p99 of 5 to 11 s with no fault, on 60 routers of very uneven load that shared six cores. `4c6f07b7` had stayed under 1 s. That tester's generator lagged, and is gone.

The row `collectors-uneven` of `tools/traffic.sh` now has most of that traffic. The nth router has an nth of the first one's connections, so the first takes 21%. A fifth of the fleet shares its stamps, and the whole fleet triples for 15 s.
It lacks the senders of single points, and the meters that are replaced all the time.

## What the bench shows

These runs have 40 million meters, 12 one-core stores and 6,000 connections, and last 30 s on a quiet 32-core machine. The builds alternated. The newer one is `676a89d0` in the first table, and `8a7c5515` in the second.

**At the usual load there is no regression.** Each cell is one run, with no shared stamps.

| The routers' cores | p99 after second 10: `4c6f07b7`; newer, ms | Longest wait before that, s | The routers' CPU-seconds |
|--:|--:|--:|--:|
| 6 | 137; 136 | 3.7; 1.1 | 135; 125 |
| 5 | 142; 152 | 1.9; 3.0 | 120; 122 |
| 4 | 247; 219 | 5.7; 3.6 | 117; 110 |

**With their cores full, the routers take 8% fewer points.** Here they have five cores, and the load doubles from second 10 to 20.

| Build | M points/s in the surge | p99, s | Longest wait at the start, s | The stores' CPU-seconds |
|---|--:|--:|--:|--:|
| `4c6f07b7` | 4.53, 4.80, 5.12 | 1.9, 1.4, 0.8 | 4.5, 1.7, 1.3 | 209, 174, 170 |
| Newer | 4.34, 4.37, 4.60 | 2.2, 2.3, 1.5 | 3.0, 2.3, 2.9 | 140, 136, 131 |
| With an allowance for a router's own delay | 4.44, 4.20, 4.53 | 2.0, 2.5, 1.8 | 2.7, 2.5, 2.6 | 134, 138, 135 |
| The same, with no relays | 4.59, 4.82, 4.79 | 1.8, 1.4, 1.4 | 1.5, 1.5, 1.4 | 156, 152, 152 |

So relays explain most of the difference. They move work from the stores to the routers, and each call waits for a core twice more.
The gap grows as more routers share a core. With 20 on one core of a busy machine, a surge left a p99 of 8.3 and 6.6 s, against 2.8 and 3.8.

**The start takes seconds on every build.** I traced one, with 60 routers on two cores. The kernel shares cores evenly, so the busiest router gets far less than its fifth, and refuses its senders.
Those check other routers and move to them, each on new connections. A quarter of the routers' time then went to `net/http`, and hardly a point was stored for four seconds. The generator lagged too.

My guess is that the tester's routers were nearly full. The start then leaves a backlog of seconds, and 8% decide whether it drains. I could not check that.

## What was tried

| Idea | Outcome |
|---|---|
| Credit shrinks while calls take over 300 ms, even if they wait in routers. So add a router's own lateness to its credit, and to the ramp's slack (`879cede6`) | No gain. The busiest router waited 0 ms at its door without it |
| Shared stamps make live points count as backfill, which the ramp starves | Not seen: 50 routers on two cores had a p99 of 189 ms with them, and 178 without |
| The count of spare time is dear | It is not in the routers' profile |
| No relays while routers are short of time | Not built. On separate machines packets are what fills a router, and [relays save it a third of them](relays.md). Here a store was left with 3% to spare |

**Nothing was changed.** A router that shares its cores with dozens of others is better merged with them, which saves their messages too.
