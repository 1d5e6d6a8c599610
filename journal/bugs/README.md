# Bugs

One entry for each bug of the second release, `0e7b62a`, by its number on the list that testers made of it. Those with no number were found later, some in the fixes. All finders were models.
The [README](../../README.md#known-issues) lists those that are open.

## What the fixes cost in speed

Several fixes touch the path of a point, so they were timed together: `0e7b62a` and `fb9eee4` in turn, three times each, on a quiet machine of 32 cores, with the two commands under
[Against the first release](../../docs/benchmarks.md#against-the-first-release). Each entry has its own costs in availability.

| Row | Thousands of points a CPU-second: `0e7b62a` | `fb9eee4` | Median wait, ms |
|---|--:|--:|--:|
| `collectors` | 376, 432, 424 | 441, 418, 397 | 37; 38 |
| `peak` | 914, 897, 987 | 930, 1,009, 887 | 28; 28 |

The difference is within the spread of the runs. An earlier comparison, of `b273cad`, gave 7% less for `peak` (915, 961, 971 against 933, 866, 897), and the same for `collectors`. Reads of cold data were not timed.
