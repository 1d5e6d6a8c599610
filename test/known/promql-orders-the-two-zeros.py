#!/usr/bin/env python3
"""Of a long window that has both 0 and -0, PromQL's minimum is -0 and its maximum 0. Prometheus gives whichever came first.

Promise: the Prometheus API gives Prometheus's own answers over hot data.
TRIGGER=0 gives both readings of a meter the same sign.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    end, wrong = now() // (300 * S) * 300, []
    for meter, first, second in ("a", "0", "-0"), ("b", "-0", "0"):
        values = first, second if TRIGGER else first
        assert c.send("".join(f"r,meter={meter} voltage={v} {(end - 20 + i) * S}\n" for i, v in enumerate(values)))[0] == 204
        for question in [f'{f}_over_time(voltage{{meter="{meter}"}}[{w}])' for f in ("min", "max") for w in ("30s", "5m")]:
            answer = call(f"{c.r.url}/api/v1/query?" + urllib.parse.urlencode({"query": question, "time": end}))[1]
            if str(value := float(answer["data"]["result"][0]["value"][1])) != str(float(first)):
                wrong.append(f"{question} is {value}, not {first}")
    return not wrong, "; ".join(wrong) or "the first of the two is given"


run(case)
