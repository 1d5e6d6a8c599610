# PromQL gave 0 for a cold -0 on a bucket's edge

**Found by** the tester of the fixes to reads (a model).

**How it showed.** A point of `-0`, stamped at a bucket's start, read as `0` once it was cold, with no warning. So `1 / voltage` changed its sign.

**Cause.** Such a point is stored as a summary of one value, and was read as that summary's mean. A sum starts from 0, and 0 + -0 is 0.

**Fix.** A summary whose minimum and maximum are the same has that value as its mean (`role/query/questions.go`). Those two are kept bit for bit, so no arithmetic touches the point, and what is stored needs no change.

**Test.** `TestAPointOnABucketsEdgeKeepsItsBitsOnceItIsCold` in `internal/server/promql` fails without it. It also has subnormal, huge and barely decimal values, of which none was changed.

**Cost.** In CSV and Parquet, the mean of values that are all -0 is now -0.

**Both zeros in one window.** The minimum was -0 and the maximum 0, where Prometheus gives whichever came first. The router now keeps the first where it folds points itself, which it does for cells of under a minute unless it pools meters.
The API also spelt the value `-0.0`, and now has Prometheus's `-0`. `TestTheExtremeOfAShortWindowIsTheFirstOfTwoZeros` and `TestNegativeZeroIsSpeltAsPrometheusSpellsIt` fail without these fixes.

Longer windows and extremes over meters were mended later: see [the two zeros](promql-orders-the-two-zeros.md).
