# `timestamp(x @ T offset -45s)` was empty

**Found by** the tester of the clients (a model).

**How it showed.** Prometheus has a row, and the router had none.

**Cause.** The engine's `timestamp` ignores the offset beside `@`, and looks at T. The loader kept only the last point before T + 45 s.

**Fix.** Such a selector loads all its points, so the answer is Prometheus's own, quirk included.

**Test.** `TestAFixedTimeWithANegativeOffsetGivesPrometheusOwnAnswer`.
