# Small wrong answers in means, workbooks and times

**Found by** the testers of the engine and of the clients (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `top` ordered equal means by their counts | The sum was rounded, and then divided | A decimal sum is divided once, and equal values are their own mean | `TestEqualMeansRankInOrderOfId` |
| `avg_over_time` of two readings of 1.7e308 was infinite | It was rewritten as a sum over a count | A sum that could overflow makes the query start again, with means taken from the points. Over cold buckets that is refused | `TestAMeanWhoseSumOverflowsIsPrometheusOwn` |
| Parquet had infinities where JSON has null | No check | Null | `TestParquetHasNullForAFigureThatOverflows` |
| pandas read `feeder_x12` as `feeder_x005F_x12` | Every `_x` was escaped | Only what a spreadsheet would decode is | `TestOnlyWhatASpreadsheetWouldDecodeIsSpelled` |
| `query --to +2h` meant two hours ago | Go's durations take a sign | It is refused | `TestAnAgeWithAPlusIsNotReadAsThePast` |

**The fix of the mean caused a bug,** which the tester of the fixes to the edges found. Its second attempt took cold buckets' means for points, so one value of 1e300 made other meters' means wrong. That attempt now refuses a cold bucket,
and is made only if a meter's values really can overflow (`TestAHugeValueSpoilsNoOtherMetersColdMean`).
