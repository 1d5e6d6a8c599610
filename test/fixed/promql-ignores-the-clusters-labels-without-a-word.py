#!/usr/bin/env python3
"""An alert such as `voltage{feeder="F1"} < 207` must not find nothing while that feeder is under voltage.

An answer is exact, or says how it is not, or is refused.
Steps, on default settings:
1. Ten meters are labelled feeder F1 and report 195 V. Ten are labelled F2 and report 230 V.
2. /v1/band with label=feeder:F1 finds the ten.
3. PromQL is asked for the same, for the meters that are not on F1, and for the load by feeder. With TRIGGER=0 it chooses them by id.
Expected: the right series, a warning or a refusal.
"""
from rig import *

FEEDER = {m: "F1" if m[0] == "a" else "F2" for m in METERS[:20]}


def case() -> tuple[bool, str]:
    c = Cluster()
    code, out = c.cli("labels import -", stdin="meter,from,feeder\n" + "".join(f"{m},,{f}\n" for m, f in FEEDER.items()))
    assert code == 0, out
    at = now() - S
    assert c.send("".join(f"r,meter={m} voltage={195 if f == 'F1' else 230},load=1 {at}\n" for m, f in FEEDER.items()))[0] == 204
    band = c.get("/v1/band", label="feeder:F1", field="voltage", min=207, from_=at, to=now())[1]
    assert len(band.get("rows", [])) == 10, band

    wanted = {'voltage{meter=~"a.*"} < 207': 10, 'voltage{meter!~"a.*"}': 10, "sum by (meter) (load)": 20}
    if TRIGGER:
        wanted = {'voltage{feeder="F1"} < 207': 10, 'voltage{feeder!="F1"}': 10, "sum by (feeder) (load)": 2}
    wrong = []
    for query, series in wanted.items():
        code, answer = call(f"{c.r.url}/api/v1/query?{urllib.parse.urlencode({'query': query})}")
        assert code in (200, 400, 422), answer
        if code == 200 and not answer.get("warnings") and len(answer["data"]["result"]) != series:
            wrong.append(f"`{query}` gave {len(answer['data']['result'])} series, not {series}")
    if wrong:
        return False, "; ".join(wrong) + "; all with no warning"
    return True, "each answer was right, warned or was refused"


run(case)
