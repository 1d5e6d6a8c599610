# Waits past the promised bounds, and a load that never recovered

**Found by** reading the journal's earlier runs on many machines (a model). **Tried on one machine; nothing was changed.**

Two runs, each of 190 s: four stores, three control members, a router and `wattshed bench` with collectors' traffic, all on three cores. One store was paused for 10 s. Later one was emptied and a second killed for 33 s. At last all stores were killed and started.
A second sender wrote four times a second across the ids. With 5 million meters the peak was 500,000 points a second. With 10 million it was more than the cores could take. Both audits of 3% were clean.

| Earlier report | 5 million meters | 10 million |
|---|---|---|
| A paused store's return cost 4.8 s, and points were `overloaded` | The pause cost 1.2 s. Nothing was refused | The same for the second sender. The fleet was behind already |
| Writes were answered after over 4 s | 3.82 s at most | 3.51 s at most |
| After a refill and a second death the load never recovered | It caught up 35 s after the second store's return, at up to 1.2 million a second | The rate was back at 620,000 a second within 25 s. That was below the load, so the generator gave up |
| Replays stop service for up to minutes | 19 s after all stores were killed | 13 s, with the generator stopped |
| Deferred work was 72 s overdue | 6 s | 1 s |

While some groups lacked their majority, the generator stored nothing, and batches for those groups outlasted the client's 30 s. The second sender was served again after 11 s, once the ranges had left those groups.
The generator gives each batch to any free connection, so retries for one dead group take them all. That explains the stall of the whole load on 40 machines without a fault of the cluster's, and a real gateway with one pool of connections would do the same.

A router answers at 3.5 s, so an answer after 4 s means that a process lacked a core for half a second. I did not reproduce one. A replay grows with the load, and is among the promises' stated limits.
None of this shows what 40 machines would do, where a copy waited 200 s for a busy leader.
