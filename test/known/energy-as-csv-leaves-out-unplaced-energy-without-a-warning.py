#!/usr/bin/env python3
"""The promise (docs/reading.md): warnings say where an answer differs from what you might expect, and CSV and Parquet have them in the header
Wattshed-Warning. A register is read once a day at 06:00, and the question is each day's energy. The rows have none of its 6 kWh. In JSON that energy
is under unplaced, and the command prints a notice. As CSV over HTTP, the answer is 200 with no sign of it.

Cause: internal/server/api/read_warnings.go has no warning for unplaced energy. The manual does say that the figure is in the JSON answer.

Right: a header that tells of the energy left out, or rows that hold it. With TRIGGER=0, hold is long enough.
"""
import urllib.parse, urllib.request
from rig import S, TRIGGER, Cluster, now, run

FORMAT, PATH, STEP = "csv", "/v1/energy", "day"


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh")
    code, out = c.cli("settings --field-kind kwh=register")
    assert code == 0, out
    start = (now() // S // 86400 - 5) * 86400
    status, answer = c.send("".join(f"r,meter=a kwh={500 + 2 * i} {(start + 21600 + i * 86400) * S}\n" for i in range(4)))
    assert status == 204, answer
    ask = {"meter": "a", "field": "kwh", "step": STEP, "from": start * S, "to": (start + 4 * 86400) * S, **({} if TRIGGER else {"hold": "1d"})}
    status, answer = c.get(PATH, **ask)
    assert status == 200, answer
    query = urllib.parse.urlencode({**ask, "precision": "ns", "format": FORMAT})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{c.r.url}{PATH}?{query}") as r:
        signs = [k for k in r.headers if k.lower().startswith("wattshed-") and k.lower() not in ("wattshed-from", "wattshed-to")]
    return answer["unplaced"] == 0 or bool(signs), f"the rows lack {answer['unplaced']} of 6 kWh, and the headers that could say so are {signs}"


run(case)
