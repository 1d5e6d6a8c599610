# What the fixes of format 6 cost

`5f8e932a` against `8f602b28`, in turn on one quiet host, as the median of three runs. The benchmarks ran side by side, each on its own cores.

| Benchmark | Before | After | Reading |
|---|---|---|---|
| `BenchmarkWrite` of a router, scattered ids | 0.73 ms | 0.75 ms | Within the range of the runs |
| The same, regional ids | 0.83 ms | 0.71 ms | The ranges overlap |
| `BenchmarkStages`, read and digest | 11.9 ns | 12.8 ns | Within the range |
| The same, number | 7.8 ns | 8.8 ns | The ranges overlap |
| `BenchmarkConsume`, lines, 1 or 100 to a record | 340 and 147 ms | 346 and 126 ms | Within the range |
| The same, JSON | 375 and 207 ms | 416 and 212 ms | The ranges overlap |

`tools/energycost.py`, in milliseconds before and after, for its fleet of 4,000 meters:

| Range | Register, feeder | Register, fleet | Power, feeder | Power, fleet |
|---|---|---|---|---|
| Last hours | 2.4, 19 | 22, 24 | 1.9, 4.5 | 12, 17 |
| Hot hour | 4.9, 6.6 | 35, 43 | 1.9, 4.2 | 12, 22 |
| Hot day | 4.9, 22 | 62, 67 | 2.1, 5.5 | 15, 25 |
| Cold day | 17, 27 | 168, 163 | 5.8, 12 | 50, 54 |
| Cold month | 81, 87 | 739, 824 | 34, 47 | 387, 363 |

Energy is slower. It now asks control whether its view is current, and lists the meters that may have fallen silent. A feeder's query takes about 2 to 3 ms more in some runs, and about 16 ms more in others. That second step looks like a wait, and is not traced.

**Not measured.** `BenchmarkEndpoints` did not finish loading in the time that it was given, so reads, aggregates and PromQL have no figure. Nor has the round by which a leader confirms its lead before it judges late points.
