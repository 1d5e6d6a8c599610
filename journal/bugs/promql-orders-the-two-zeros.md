# PromQL put -0 below 0, where Prometheus keeps the first

**How it showed.** Of a window with both zeros, `min_over_time` gave -0 and `max_over_time` 0. Prometheus compares with `<`, so the first stays: by time within a series, and by series in `min` and `max`. The sign shows in `1 / x`.

**Cause.** A summary's extremes use a total order, so that stores can add points in any order and `/v1` gets the same bits from either tier. PromQL took those extremes as they were.
A test that compares bits with Prometheus's engine on plain samples found two more causes. `min(voltage)` never gave -0 at all, because the fold added its rounding error, 0, to an extreme. And the router joined two groups' halves of one cold bucket by the total order.

## Options

| Option | Outcome |
|---|---|
| Make every summary keep the first zero | Rejected. A sum over meters has no order, so `/v1/aggregate` would change its bits when data goes cold |
| Have the stores keep the first zero for PromQL | Not enough. A meter may leave a group and come back within one step, and a pooled window's zero is that of the lowest meter, which no cell of time knows |
| Read the points again whenever an extreme is zero | Rejected before: every meter that exports power and rests at 0 would pay |
| Read again only where a -0 was seen | Chosen for reduced cells. A minimum shows a -0 by itself. A maximum may hide one, so the request asks the stores to look out for it |
| A bit for each field in a summary's time, or a third kind of zero among the values | Rejected for cold data. The first has room for 19 fields, and the second would reach every reader of a value |
| Cut a bucket's summary where one zero would displace the other | Chosen. `/v1` adds the pieces by the total order and PromQL in order of time, so each gets its own answer from the same rows. This is version 4 of the block format |

For an extreme over meters, the second read goes through them in order of id, and stops once each cell with a zero has had one. Those zeros go to the engine as a few series in front of the pooled one, where they win ties and change nothing else.

## Cost

`BenchmarkExtremesOfZero`: 800 meters for an hour, a third of the values zero, three runs each on two shared cores.

| Query | Zeros | Before | After |
|---|---|---|---|
| `max_over_time` | Only 0 | 6.1 to 6.4 ms | 6.3 to 8.1 ms, with no second read |
| `max_over_time` | Both, in every window | 12 to 15 ms | 36 to 48 ms |
| `max(max_over_time)` | Only 0 | 3.1 to 3.6 ms | 3.9 to 5.5 ms. A file's totals do not show a hidden -0, so one page is read again |
| `max(max_over_time)` | Both | 15 to 16 ms | 21 to 22 ms |

Summarizing took 14.6 to 16.9 ns a point, and takes 16.2 to 20.4. The worst case is a fleet whose extreme is zero in only a few meters with high ids: the second read then passes all the points before them.

## What remains

A bucket that went cold under an earlier format has lost the order for good: 0 then -0, and -0 then 0, give the same count, extremes and sum, so no reader can be right for both (`test/fixed/promql-swaps-the-two-zeros-of-an-old-cold-bucket.py`). So has one in which the meter left a group and came back, since that group's summary covers both stays. Where several groups share a bucket, their order comes from the timeline, which is only coarse for folded schemes. In all three cases the answer is a zero that was in the window, and it warns.

Merges rewrite old summaries in the present layout, so no file shows its age. Warning of every summary whose bounds leave room for both zeros would flag each meter that exports and rests at 0, on any cluster. Stamps mark newer rows, but hours and totals have none, and decoding them would cost every read. So a catalog notes where cold time ended when it reached format 5, and only earlier time warns. A cluster that began with format 3 or 4 thus warns of some zeros that are right.

**Tests.** `TestAnExtremeOfZeroHasTheSignThatPrometheusGivesIt` fails without each of the second read, its series, the cut, the fold's fix and the order of groups. `TestMetersThatRestAtAPlainZeroAreReadOnce` and `TestStoredBucketsKeepBothTheirOrderedExtremesAndTheirFirstZeros` hold the rest, and `TestPromQLGivesTheFirstOfTwoZerosInBothTiers` shows it on real processes.

## Ties that depended on the run

A randomized test failed now and then on `quantile by (feeder) (0.3, …)`, with 0 for -0. The stores' quantile sorted samples in the order in which groups answered, and took the two zeros for equal.
Prometheus's own answer is no better defined: its sort is not stable, and over a range an operator gives its series in the order of a map. So `min(x * 2)` and `topk(2, x * 2)` changed from run to run on the router too.
Batches gave their series by labels, where the fold assumed the order of meters.

| Option | Outcome |
|---|---|
| Keep each sample's meter, and sort as Prometheus does | Rejected. It doubles a quantile's memory, to copy an order that Prometheus does not promise |
| Add 0 to every quantile | Rejected. It differs from Prometheus where all the zeros are -0, and leaves `topk` |
| A rule that needs no order, in the stores' tallies and in a function around the engine's operand (`ties.go`) | Chosen. The lowest meter wins a tie, then 0, then the lowest labels. A quantile over both zeros takes all for 0 |

`TestTiesAreBrokenAlikeHoweverAQueryIsEvaluated` fails on every run without it. The randomized test now lets Prometheus give either zero in any quantile, and where one meter has several series, since Prometheus then follows its storage's order.
In return it demands the same sign from all three ways of evaluation, which it did not before. Fresh seeds then found that the router's fold of an ungrouped `min` had no meter to go by, since it makes no labels for that.

A `topk` whose count is computed took any of the series that tie, since the function around the operand lacked the count. It cannot evaluate the count again, because the engine uses up a subquery as it evaluates it. Nor can the aggregation get a huge count instead, since the engine makes room for that many in each group. So a second function notes the count of each step as the engine evaluates it. Three expressions of the same test fail without that.
