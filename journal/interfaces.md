# Each interface against the releases

## The question

A trial [beside VictoriaMetrics](cost-at-the-release.md#the-runs) suggested that PromQL's scans had become twice as slow by `8f602b28`. The fixes of format 6 had [no figure](cost-of-format-6.md) for reads.

`tools/readcost.py` gives each program three nodes and the same sealed hour of 20,000 meters. The programs take each question in turn, and every answer is checked against the readings.
All were built without the profile, and shared three cores of a busy machine with the client. Cells are the median wait in ms, from the least to the most of three rounds, and in brackets the nodes' processor time.

| Question | `c330190e` | `4c6f07b7` | `8f602b28` | `7bd090f7` |
|---|--:|--:|--:|--:|
| API: one meter | 0.6 to 0.8 (0.5) | 0.6 to 0.8 (0.5) | 0.6 to 0.8 (0.6) | 0.6 to 0.7 (0.5) |
| API: 500 meters' sums | 4.3 to 5.6 (10.1) | 4.7 to 5.2 (8.6) | 4.6 to 6.4 (9.4) | 5.0 to 6.9 (9.5) |
| API: 2,000 meters' readings | 68.5 to 75.3 (82.2) | 70.7 to 80.0 (87.2) | 78.3 to 81.8 (88.6) | 77.9 to 89.2 (83.5) |
| API: the fleet by minute | 23.1 to 27.2 (59.3) | 24.8 to 28.8 (63.8) | 27.0 to 31.0 (62.0) | 28.1 to 29.5 (65.1) |
| API: the fleet by meter | 45.6 to 50.5 (107.7) | 49.4 to 55.1 (110.2) | 51.2 to 53.9 (109.8) | 51.0 to 56.7 (116.1) |
| API: one latest | 0.9 to 1.7 (1.0) | 0.9 to 1.4 (0.9) | 17.1 to 17.6 (2.3) | 1.0 to 1.2 (0.9) |
| API: all latest | 12.2 to 13.5 (21.1) | 10.5 to 11.6 (19.4) | 11.8 to 12.5 (20.0) | 12.5 to 13.4 (21.9) |
| CSV: one meter | 0.7 to 0.8 (0.6) | 0.7 to 0.7 (0.5) | 0.7 to 0.7 (0.6) | 0.7 to 0.8 (0.6) |
| CSV: 2,000 meters | 51.1 to 63.0 (73.4) | 51.1 to 59.1 (82.4) | 66.8 to 74.4 (97.9) | 57.6 to 84.2 (91.4) |
| Feed: one meter | 0.9 to 1.2 (0.8) | 0.7 to 1.0 (0.8) | 0.8 to 1.1 (0.7) | 0.7 to 1.2 (0.9) |
| Feed: 2,000 meters | 60.0 to 84.0 (98.1) | 65.8 to 79.9 (85.0) | 84.1 to 105.1 (103.2) | 77.6 to 96.6 (100.5) |
| PromQL: one meter | 0.8 to 0.8 (0.6) | 0.8 to 1.0 (0.7) | 0.8 to 0.9 (0.8) | 0.8 to 1.0 (0.7) |
| PromQL: 8 meters | 1.5 to 2.9 (3.1) | 1.5 to 3.1 (2.9) | 1.4 to 2.3 (2.1) | 1.3 to 3.1 (2.6) |
| PromQL: 500 meters | 14.1 to 18.1 (22.5) | 15.2 to 21.7 (24.8) | 7.3 to 8.2 (12.5) | 7.7 to 9.4 (13.7) |
| PromQL: a feeder, by prefix | 2.9 to 3.9 (3.9) | 3.1 to 4.2 (3.4) | 1.4 to 1.5 (1.3) | 1.3 to 1.5 (1.2) |
| PromQL: a feeder, by pattern | 105.7 to 106.7 (215.4) | 100.3 to 108.7 (212.8) | 2.4 to 2.7 (4.2) | 2.2 to 3.4 (4.1) |
| PromQL: all latest | 36.5 to 38.7 (64.9) | 34.9 to 40.3 (58.0) | 19.6 to 24.8 (34.3) | 17.6 to 25.8 (34.9) |
| PromQL: the median | 41.3 to 49.3 (74.5) | 37.7 to 40.5 (65.0) | 9.8 to 12.0 (18.5) | 8.1 to 12.5 (17.3) |
| PromQL: the fleet's sum | 1.2 to 1.5 (1.9) | 1.3 to 1.5 (2.0) | 1.1 to 1.5 (2.0) | 1.4 to 1.6 (2.2) |
| PromQL: a threshold | 36.7 to 50.8 (88.9) | 40.8 to 48.1 (79.7) | 26.4 to 27.6 (57.4) | 23.1 to 30.0 (59.1) |
| PromQL: the top ten | 48.5 to 52.7 (92.7) | 43.5 to 49.5 (85.5) | 27.8 to 32.1 (62.8) | 25.4 to 34.8 (71.7) |
| PromQL: the mean of means | 98.3 to 123.2 (204.3) | 115.6 to 130.0 (185.9) | 31.4 to 32.3 (72.1) | 33.4 to 37.2 (73.8) |
| PromQL: the greatest deviation | 476.0 to 534.4 (952.8) | 446.7 to 458.2 (853.0) | 35.3 to 39.3 (83.2) | 34.0 to 42.9 (80.1) |

## What it shows

- **No scan of PromQL is slower than in `4c6f07b7`.** Those over the fleet take 0.1 to 0.75 of the processor time. The suspicion came from two trials on different machines, and the earlier one had a build between the releases.
- One moment for each answer, and memory that is granted first, cost nothing that these runs can tell from noise.
- Large readings as CSV take about a quarter more processor time than in `c330190e`, with ranges that overlap. That is not traced.
- **The worst gap was a wait.** In `8f602b28`, one meter's latest reading took 17 ms for 1.

## A router that was its own crowd

A read of the present asks control whether its view is current, and since format 6 so does all energy. Control lets a crowd of such requests share a round of Raft, for which each waits 15 ms.
It counted requests: over eight in 100 ms. But a node has one open at a time, so one router with 80 queries a second made each wait for company that could not come. That was the step in [energy's times](cost-of-format-6.md) too.
Control now counts nodes. Nine routers that all ask within 100 ms still wait, and there the rounds are really shared.

The set-up of four simulated tests had depended on that wait, to make schemes no faster than they age.

Parquet, bulk exports and cold time are not in the table. Energy is [in its own](breaks.md#a-fourth-attempt), and so are [cold lists](cold-lists.md).
