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

## Side by side

A batch now has the answers to itself only until it has taken its series. The next is loaded while it is evaluated, on up to half of the router's cores, and the results are kept in order, so sums and ties come out as before.
Batches are a quarter of their former size, so that four take the same memory.

A mean was rewritten as a sum divided by a count, and the engine's join of the two was most of its cost. Where each window is one cell, as in any instant query, the loader now divides.

| A million meters, 4 shared and busy cores, single runs: seconds; the router's processor | Before | After |
|---|--:|--:|
| `topk(10, sum_over_time(load[15m]))` | 2.5; 1.7 | 2.0; 1.7 |
| A sum for the meters whose voltage passed a limit | 3.8; 3.3 | 3.4; 3.9 |
| `sum(avg_over_time(load[5m]))` | 3.2; 3.8 | 1.4; 1.7 |

The first two rows show the batches alone, on cores that the stores also needed. Loading is two fifths of the router's work, and is still one task. So more cores can give 2.5 times at most.
