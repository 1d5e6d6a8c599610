# Bugs

One entry for each bug of the second release, `0e7b62a`, by its number on the list that testers made of it. Those with no number were found later, some in the fixes. All finders were models.
The [README](../../README.md#known-issues) lists those that are open.

## What the fixes cost in speed

Several fixes touch the path of a point, so they were timed together: `0e7b62a` and `b65c570` in turn, three times each, on a quiet machine of 32 cores, with the two commands under
[Against the first release](../../docs/benchmarks.md#against-the-first-release). Each entry has its own costs in availability.

| Row | Thousands of points a CPU-second: `0e7b62a` | `b65c570` | Median wait, ms |
|---|--:|--:|--:|
| `collectors` | 368, 406, 449 | 425, 414, 370 | 38; 38 |
| `peak` | 867, 928, 946 | 960, 985, 794 | 29; 28 |

The difference is within the spread of the runs. The host was short of CPUs in the last run of `b65c570`. Two earlier comparisons gave the same for `fb9eee4`, and 7% less for `peak` at `b273cad`.
Reads of cold data, paced uploads and writes with conflicts were not timed.
