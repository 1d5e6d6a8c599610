# `timestamp(x @ T offset -45s)` was empty

**Found by** the tester of the clients (a model).

**How it showed.** Prometheus has a row, and the router had none.

**Cause.** The engine's `timestamp` ignores the offset beside `@`, and looks at T. The loader kept only the last point before T + 45 s.

**Fix.** Below `timestamp`, such a selector loads all its points, so the answer is Prometheus's own, quirk included. The first fix did that for any function, and a tester showed that `max` of it was then refused beside cold data.

**Test.** `TestAFixedTimeWithANegativeOffsetGivesPrometheusOwnAnswer`.
