#!/usr/bin/env python3
"""A table of switchings has its dates in a column called changed_at. It must be refused, or the load of May stay with its old feeder.

With TRIGGER=0, the column is called `from`.
"""
from rig import TRIGGER, Cluster, run

TABLE = f"meter,feeder,{'changed_at' if TRIGGER else 'from'}\na,F2,2026-06-01 00:00:00\n"
WANT = {"F1": 1, "F2": 10}  # each feeder's sum of the loads, one from before the change and one from after it


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    code, out = c.cli("import - --precision s", stdin="r,meter=a load=1 1777600000\nr,meter=a load=10 1782900000\n")
    assert code == 0, out
    code, out = c.cli("labels import -", stdin="meter,feeder\na,F1\n")
    assert code == 0, out
    code, out = c.cli("labels import - --tz UTC", stdin=TABLE)
    if code != 0:
        return TRIGGER, f"exit {code}; it said: {out[-400:]}"
    status, answer = c.get("/v1/aggregate", prefix="", by="feeder", field="load", from_=1767225600 * 10**9, to=1785542400 * 10**9)
    assert status == 200, answer
    got = {r["labels"]["feeder"]: r["load"]["sum"] for r in answer["rows"]}
    return got == WANT, f"exit 0; the feeders have {got}, want {WANT}"


run(case)
