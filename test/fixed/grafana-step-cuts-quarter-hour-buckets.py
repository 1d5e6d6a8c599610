#!/usr/bin/env python3
"""Grafana rounds its step to a fixed ladder, so 14 days on 1,000 pixels give 20 minutes, which cuts cold buckets of 15.
The panel must get data and a warning. This sends Grafana's request, and does not run Grafana.

With TRIGGER=0 the bucket is the default of 5 minutes, and nothing is widened.
"""
from rig import *

STEP, DAY = 20 * 60, 86400


def case() -> tuple[bool, str]:
    c = Cluster(flags="--cold-bucket " + ("15m" if TRIGGER else "5m"))
    end = int(time.time()) // STEP * STEP
    start = end - 14 * DAY
    lines = "".join(f"r,meter=a00 voltage={230 + t // 60 % 7} {t + 7}\n" for t in range(start, start + DAY, 60))
    code, out = c.cli("import --precision s", stdin=lines)
    assert code == 0, out
    code, answer = call(c.r.url + "/api/v1/query_range", urllib.parse.urlencode(
        {"query": 'min_over_time(voltage{meter=~"a00"}[20m])', "start": start, "end": end, "step": STEP}))
    widened = "widened" in str(answer.get("warnings"))
    return code == 200 and bool(answer["data"]["result"]) and widened == TRIGGER, f"the panel's request gets {code}: {answer.get('error', 'with data')}"


run(case)
