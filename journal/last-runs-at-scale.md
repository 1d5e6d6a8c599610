# Does the finished code hold on separate machines?

## Questions

[Earlier runs](separate-machines.md) left these. One machine cannot answer them, since it has no packets that cost a core's time, no uneven hosts, and no way to drop a real disk's unsynced writes.

| Question | Smallest cluster |
|---|---|
| Do power cuts that drop unsynced writes lose anything, with the new window, late points and edits? | 5 stores, 2 routers, a cold store and a client |
| Does small reads' larger share end their starving under collectors' traffic, and what does it cost writes? | `heat-collectors.plan`: 39 servers and a spare |
| Does the final code meet `heat.plan`'s goal with each kind of traffic? | 24, 24 and 39 servers |
| With scattered ids a request waits for the slowest of 120 stores. Do the same cores meet the gate as fewer, larger nodes? | About 200 cores |
| A router that was cut off with its zone [seemed ready again](missed-faults.md) for a second. With that mended, does a cut zone cost under a second at 25 million points a second? | `next.plan`: 198 servers |

## Collectors: reads no longer starve, and the step uses up the gate

`heat-collectors.plan` at `9d2bdd9` failed no query, where 1,154 had failed, and one meter's read had a p99 of 83 ms in place of 12 s. Writes paid little: the median window went from 193 to 200 ms, on other hosts.

But 10 windows were late, and 7 of them had no fault. Every window had a p99 of about 190 ms, also before the heatwave and with stores 41% busy. So the step of 80 ms, and not the load, left only 60 ms for a noisy host.
Five runs of 110 s on the same machines compared the cures.

| Run, in order | Median | p99 | One meter's read, median | Points a CPU-second |
|---|--:|--:|--:|--:|
| Every beat, and 800 calls a second for a store | 49 ms | 127 ms | 10 ms | 607,000 |
| As it was | 86 | 202 | 23 | 674,000 |
| Every beat again | 52 | 141 | 11 | 580,000 |
| Every second beat, with requests read a quarter of a step early | 89 | 193 | 24 | 646,000 |
| The same again | 86 | 170 | 23 | 645,000 |

Every beat is in `d89726c`. It was a close choice. It has the shorter waits, but it costs 8% more here and 15% on one machine, and a collector that flushes once a second does not notice 37 ms. So the early reading was kept, and the step too.

## Scattered ids on larger nodes

`next-large.plan` at `42d5578` has the cores of `next-scattered.plan` as 30 stores and 18 routers of four cores. It carried the 16.7 million points a second with stores 19% busy, and its audit was clean.

| Nodes | Median | p99 of each 10 s before the cut | Late windows of 13 | Longest wait |
|---|--:|--:|--:|--:|
| 195 of one core | 140 ms | Over 310 ms | 13 | 5.1 s |
| 48 of four | 80 | 128 to 231 | 5 | 1.9 s |

The cut straddled two windows (1,706 and 587 ms), and the return made one of 307. Two more, of 1.3 and 1.2 s, came when stores fell half a second behind and gave way. One of those was on a host that took 37% of its time.
So larger nodes bring a calm cluster within the gate, as guessed. One slow store still delays every request until it has given way. 1.3 million points were answered `overloaded`, and 6.8 million `unavailable`. All were stored when sent again.

## The final code

These are single runs of `157ca64`. Every audit was clean. None was repeated for a better figure.

| Plan | Late windows: before the faults; in all | Median window | Worst | Longest wait | One meter's read, p99 |
|---|--:|--:|--:|--:|--:|
| `heat.plan` | 3; 8 of 156 | 130 ms | 730 ms | 1.9 s | 41 ms |
| `heat-scattered.plan` | 6; 19 | 166 | 668 | 1.7 s | 74 |
| `heat-collectors.plan` | 5; 14 | 154 | 26,583 | 37 s | 292 |
| `next.plan` | 0; 2 of 13 | 142 | 1,608 | 2.6 s | 91 |

**`heat.plan` did worse than at `1f376c8`,** which had one late window and a median of 91 ms. Half of this run's stores lost over a quarter of their time to their hosts in some 5 s.
The hosts differed, so small reads' larger share is not ruled out as a cause.

**The collectors' last seven windows came from one load generator.** From 1,490 s its host took 36% of its time, and at worst 64%, so it sent half its rate and its requests aged in its own queue. It also had 1.5 million points answered
`unavailable`, and one query of the run failed. In those seconds the other five generators waited at most 433 ms. Before that, 7 of 149 windows were late, the worst at 716 ms. Reading requests early took the median window from 200 to 154 ms, on other hosts.

**A cut zone still costs over a second at 198 nodes:** a p99 of 1,608 ms at the cut and 805 at the return, against 981 and 516 before. The longest wait fell from 3.4 to 2.6 s. So the cure that met the goal on three stores did not meet it here, and I did not trace why.

`full.plan` was not run, since these have not passed.

## Power cuts

Five stores, two routers and a cold store each had a machine, whose unsynced writes were dropped at every cut. `faultrun load -edits` recorded the clients.

| Commit | Cuts: of one machine; all stores; all eight | Lines acknowledged | Of those, late | Erasures done | Result |
|---|--:|--:|--:|--:|---|
| `9d2bdd9` | 12; 4; 3 | 458,948 | 29,070 | 89 | Every promise held |
| `157ca64` | 8; 7; 8 | 503,763 | 35,361 | 103 | Every promise held |

## Where the 1.6 s of a cut zone go

The question: at 198 nodes, is the wait in the elections, in routers finding the new leaders, or in clients leaving the routers that are cut off? Three stores meet the goal, and the suspects grow with the number of routers
and with the cost of a packet. One machine cannot carry the load. So `next.plan` runs again, with each router's `/ready` polled and several cuts.

That run, at `c833779`, met a storm at each of three returns. So the next question, for the same machines, is which messages fill the stores then.

The last question is whether `ffe45d9`, which keeps only part of the cure that was measured, does as well. [A separate entry](return-after-a-short-cut.md) has the answers.
