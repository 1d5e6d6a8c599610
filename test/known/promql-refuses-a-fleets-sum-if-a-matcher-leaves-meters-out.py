#!/usr/bin/env python3
"""sum(sum_over_time(load{meter!~"test/.*"}[5m])) is a 422 on a fleet. The same sum with "* 1" inside it is answered.

A per-meter expression that an ungrouped sum, min or max reduces covers any number of meters.
"Only what remains counts against the limits on samples and series" (docs/prometheus.md, Limits).
Steps, on default settings and with no fault:
1. Import 1,000 minutes of 9,000 meters that report every 5 minutes. All of it is hot.
2. Ask query_range, with a step of a minute, for sum(sum_over_time), sum(count_over_time), min(min_over_time) and
   max(max_over_time) of all meters but those under test/. With TRIGGER=0 each function is multiplied by 1 before it is aggregated.
Expected: each is answered.
Cause: internal/server/promql/meterwise.go. isFoldedAsItIs takes it that the stores pool these four forms, so they are never cut
into parts. But loader.open (loader.go) pools only if the matchers are a list or prefixes, and name one field.
"""
from rig import *

MINUTE = 60 * S
IDS = [f"{area}/{i:04}" for area in "abcdefghi" for i in range(1000)]


def case() -> tuple[bool, str]:
    c = Cluster(meters=IDS)
    end = now() // (5 * MINUTE) * 5 * MINUTE - 60 * MINUTE
    with open(DIR + "/history.lp", "w") as f:
        f.writelines(f"r,meter={m} load=2 {end - 5 * i * MINUTE}\n" for m in IDS + ["test/1"] for i in range(201))
    code, out = c.cli(f"import {DIR}/history.lp")
    assert code == 0, out
    refused = []
    for aggregate, function, want in [("sum", "sum", 18000), ("sum", "count", 9000), ("min", "min", 2), ("max", "max", 2)]:
        expression = f'{aggregate}({function}_over_time(load{{meter!~"test/.*"}}[5m]){"" if TRIGGER else " * 1"})'
        form = urllib.parse.urlencode({"query": expression, "start": (end - 999 * MINUTE) // S, "end": end // S, "step": "1m"})
        code, answer = call(f"{c.r.url}/api/v1/query_range?{form}", timeout=130)
        say(expression, code, answer.get("error", ""))
        if code == 422:
            refused.append(expression)
            continue
        assert code == 200, answer
        assert [float(v) for _, v in answer["data"]["result"][0]["values"]] == [want] * 1000, "the values are wrong"
    if refused:
        return False, f"422 on {len(IDS)} meters for " + ", ".join(refused)
    return True, "every expression was answered"


run(case)
