#!/usr/bin/env python3
"""count(voltage > 207) over 1,000 steps is a 422 for 3,000 meters, though it is answered for 1,000 and for 9,000.

A per-meter expression that a comparison or an ungrouped aggregate reduces covers any number of meters.
"Only what remains counts against the limits on samples and series" (docs/prometheus.md, Limits).
Steps, on default settings and with no fault:
1. Import 1,000 minutes of 9,000 meters that report every 5 minutes. All of it is hot.
2. Ask query_range for three such expressions with a step of a minute: for 1,000 meters, for 9,000, and for 3,000.
   TRIGGER=0 leaves out the 3,000.
Expected: each is answered.
Cause: internal/server/promql/engine.go. A query is cut into parts only after one of the loader's own two errors.
Between about 2 and 8 million series times steps the loader is content, and Prometheus's engine then fails with its own
ErrTooManySamples, since it holds an operator's input and output. That error does not lead to evaluateInParts.
"""
from rig import *

MINUTE = 60 * S
IDS = [f"{area}/{i:04}" for area in "abcdefghi" for i in range(1000)]


def case() -> tuple[bool, str]:
    c = Cluster(meters=IDS)
    end = now() // (5 * MINUTE) * 5 * MINUTE - 60 * MINUTE
    start = end - 999 * MINUTE
    with open(DIR + "/history.lp", "w") as f:
        f.writelines(f"r,meter={m} voltage=230,load=2 {end - 5 * i * MINUTE}\n" for m in IDS for i in range(201))
    code, out = c.cli(f"import {DIR}/history.lp")
    assert code == 0, out
    refused = []
    for areas in ["a", "abcdefghi"] + ["abc"] * TRIGGER:
        meters, chosen = 1000 * len(areas), f'{{meter=~"[{areas}]/.*"}}'
        for name, expression, each in [("count(voltage > 207)", f"count(voltage{chosen} > 207)", 1), ("sum(load * 4)", f"sum(load{chosen} * 4)", 8),
                                       ("sum(voltage * load)", f"sum(voltage{chosen} * load{chosen})", 460)]:
            form = urllib.parse.urlencode({"query": expression, "start": start // S, "end": end // S, "step": "1m"})
            code, answer = call(f"{c.r.url}/api/v1/query_range?{form}", timeout=130)
            say(name, "of", meters, "meters:", code, answer.get("error", ""))
            if code == 422:
                refused.append(f"{name} of {meters} meters")
                continue
            assert code == 200, answer
            assert [float(v) for _, v in answer["data"]["result"][0]["values"]] == [each * meters] * 1000, "the values are wrong"
    if refused:
        return False, "422 for " + ", ".join(refused)
    return True, "every expression was answered"


run(case)
