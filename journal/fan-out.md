# Scattered ids on small machines

With scattered ids every request has a few points for every group. [On one machine](scaling.md#scattered-ids-at-a-light-load) no way to fan out seemed to matter below
128 groups. On separate one-core machines, 36 stores at 111,000 points/s each were 92% busy, where regional ids had left them 65% busy at 266,000. They handled
5,000 packets a second, and a packet cost about 0.13 ms.

All runs here are single ones of 60 to 70 s, with 5,000 points a request. "Busy" is the median machine's share of its core in the heatwave, the network included. Each row
of a table had machines of its own, except at 200 nodes, so a slow machine shows in some waits. The options are the switches of `e877107`.

## The leader gathers

I began at the routers, since they make the calls. But a call costs its leader one exchange and its group four more messages and three syncs. Those are
saved only if the *leader* joins calls, whichever routers they come from. Batch segments can be laid end to end, so the calls of one period become one log entry, and Raft knows nothing of it.

36 stores and 16 routers at 4.0 M points/s:

| Router | Leader | Stores busy | Routers busy | Packets a store and second | p50 | p99 of each 10 s |
|---|---|---|---|---|---|---|
| A small call every 0.2 ms | An entry for each call | 92% | 68% | 4,900 | 149 ms | 283 to 687 ms |
| Every 1.4 ms | An entry for each call | 81% | 53% | 3,700 | 123 ms | 227 to 477 ms |
| Relays in teams | An entry for each call | 69% | 63% | 3,000 | 119 ms | 215 to 791 ms |
| Every 0.2 ms | Gathers for 20 ms | 52% | 73% | 2,500 | 95 ms | 267 to 1,138 ms |
| **Every 1.4 ms** | **Gathers for 20 ms** | 44% | 52% | 1,700 | 99 ms | 166 to 228 ms |
| Relays in teams | Gathers for 20 ms | 45% | 70% | 1,600 | 120 ms | 252 to 1,033 ms |

Gathering also helped regional ids: the same 36 stores at 9.6 M points/s went from 65% to 50% busy. It costs half a period, so the period is 1.5 ms for each router after the first, and a leader
gathers only while calls overlap. A cluster with one router, and a lone writer in any cluster, are not delayed at all.

The gap of 0.2 ms had come from a measured 12,000 exchanges a second on an idle node. A router that is also receiving points manages nearer 2,000. The gap is now 1.4 ms divided by the cores, and a third of that once lanes wait for 40 ms.

## Teams of relays

At 150 groups a router cannot call each often enough. The same 150 stores and 50 routers at 6.0 M points/s, with leaders that gather:

| Option | Stores busy | Routers busy | Packets a router and second | p50 | p99 of each 10 s |
|---|---|---|---|---|---|
| Straight to the groups | 38% | 72% | 5,200 | 136 ms | 227 to 324 ms |
| All routers share out the groups | 25% | 74% | 5,200 | 222 ms | 322 to 630 ms |
| **Five teams of 10 do** | 28% | 53% | 2,900 | 88 ms | 162 to 221 ms |

I had [built teams before](scaling.md#too-few-relays) and dropped them, on a simulation in which messages cost no time. That was the wrong instrument. With all routers as relays, each exchanges a
message with every other for every request, which is as many as calling the groups.

A first run of teams, at 10 M points/s, had a p50 of 225 ms. A relay answers when its slowest group has, and was given up after 200 ms. So I believe that one slow store turned its relays off, and the direct calls then
slowed the rest. The patience is now 800 ms, which is also what a dead relay costs until it is left out.

## Fewer leading nodes

The third option was to let only some stores lead. I did not build it. It trades calls for bytes on the leaders, and a leader that gathers was already the cheaper half: the routers were the busier machines in every row above that passed.

## What is left

A request waits for the slowest of all the groups. With 150 stores, some are always flushing, and the slowest machine is half as fast as the median. So scattered ids stop at the gate while the median store
is a third busy, and the load for each core falls as the cluster grows.
