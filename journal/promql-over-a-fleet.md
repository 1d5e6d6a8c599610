# PromQL over more meters than its engine holds

`topk`, `voltage < 207` and `sum(avg_over_time(load[5m]))` were refused beyond 190,000 meters, though they are the first things that anyone asks of a fleet.

| Option | Why not, or why |
|---|---|
| Fold more functions in the loader | Each would be written a second time, and no comparison or product would be covered |
| Run the query for one range of ids after another | Each run would drop what the other stores had read ahead |
| **Keep one answer open for each selector, and give the engine a batch of it at a time** | The engine stays the only one that knows the functions |

Only a query that has been refused for its size goes this way, so others are unchanged. The test compares both ways, with batches down to one meter. It found two faults. A part did not know what lay
above it, so `topk(load)` took cold means that it should refuse. And the answers were tied to the first batch's context.

| A million meters, one evaluation, 4 shared cores | Seconds | The router's processor |
|---|--:|--:|
| `count(voltage < 215)` | 1.0 | 1.1 |
| `topk(3, max_over_time(load[5m]))` | 1.7 | 1.7 |
| `sum(avg_over_time(load[5m]))` | 3.4 | 3.7 |

These are single runs. One task of the router binds, so by extrapolation the last would pass its two minutes at about 35 million meters. Batches could be evaluated side by side.

Such queries could hold all eight turns for two minutes. So those that read in bulk share five.
