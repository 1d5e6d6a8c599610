# Bugs

One entry for each bug that was fixed or tried: who found it, how it showed, its cause, the fix and the test. All finders were models.
Those with numbers are from the list that testers made of the second release, `0e7b62a`. Those named in words were found later: in the fixes, or in the third and fourth releases, `d5497f8` and `c330190e`.
`git diff --name-only --diff-filter=A c330190e -- journal/bugs` lists the entries since the fourth.

The [README](../../README.md#known-issues) lists the bugs that are open. An entry tells of its own time, so a script that it names may have left `test/known` since.

## What the fixes of the second release's bugs cost in speed

Several fixes touch the path of a point, so they were timed together: `0e7b62a` and `714bd72` in turn, three times each, on a quiet machine of 32 cores, with the two commands under
"Against the first release" in the `docs/benchmarks.md` of `714bd72`. Each entry has its own costs in availability.

| Row | Thousands of points a CPU-second: `0e7b62a` | `714bd72` | Median wait, ms |
|---|--:|--:|--:|
| `collectors` | 382, 419, 362 | 413, 397, 400 | 38; 38 |
| `peak` | 889, 903, 877 | 940, 847, 972 | 29; 28 |

The difference is within the spread of the runs. The host was short of CPUs in the last run of `0e7b62a`.
Earlier comparisons gave the same for `fb9eee4`, `b65c570` and `c91693f`, 7% less for `peak` at `b273cad`, and medians 6% and 10% lower at `e9fe5bc`, with ranges that overlap.
Reads of cold data, paced uploads and writes with conflicts were not timed.
