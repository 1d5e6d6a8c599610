# PromQL gave 0 for a cold -0 on a bucket's edge

**Found by** the tester of the fixes to reads (a model).

**How it showed.** A point of `-0`, stamped at a bucket's start, read as `0` once it was cold, with no warning. So `1 / voltage` changed its sign.

**Cause.** Such a point is stored as a summary of one value, and was read as that summary's mean. A sum starts from 0, and 0 + -0 is 0.

**Fix.** A summary whose minimum and maximum are the same has that value as its mean (`role/query/questions.go`). Those two are kept bit for bit, so no arithmetic touches the point, and what is stored needs no change.

**Test.** `TestAPointOnABucketsEdgeKeepsItsBitsOnceItIsCold` in `internal/server/promql` fails without it. It also has subnormal, huge and barely decimal values, of which none was changed.

**Cost.** In CSV and Parquet, the mean of values that are all -0 is now -0.

**Left as it is.** Of a window that has both 0 and -0, the minimum is -0 and the maximum 0, where Prometheus gives whichever came first. They are equal as numbers, and a summary keeps no order.
Hot windows do so too, as `test/known/promql-orders-the-two-zeros.py` shows. The API also spells that value `-0.0`, where Prometheus has `-0`.
