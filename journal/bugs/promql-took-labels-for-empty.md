# PromQL took the cluster's labels for empty

**Cause.** Series have only `meter`, and PromQL takes any other label for empty. So `voltage{feeder="F1"} < 207` found nothing, `by (feeder)` summed the fleet, and both said "success". So did a `--meter-tag` other than `meter`.

**Fix.** Before an expression runs, every label that it expects of stored series is checked: in matchers, groupings, `on`, `ignoring`, `group_left` and the sources of `label_replace` and `label_join`. Labels that it makes itself are left out. A name that the cluster knows is refused, and any other warns. Listings refuse likewise.
An expression that names only `meter` asks for nothing, so it needs neither the labels' group nor the bucket.

**Tests.** `TestANameThatSeriesLackIsRefusedOrWarnedOf`, and two scripts in `test/fixed`.
