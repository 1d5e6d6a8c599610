#!/usr/bin/env python3
"""The promise (docs/feeders.md): labels import reads a utility's table of what each meter belongs to, and since when. Warehouses write 1900-01-01 for a
row that has always held. The whole table is refused, and the message does not say that an empty from would do.

Cause: internal/command/csvimport/clock.go applies the limit for readings to labels, though internal/storage/labels/batch.go would take such a
date as always.

Right: both meters have their feeder in July 2026. With TRIGGER=0, that date is in 1990.
"""
from rig import TRIGGER, Cluster, run

TABLE = 'meter,from,feeder\na,1900-01-01,F1\nb,2020-05-01,F2\n'
PLAIN = 'meter,from,feeder\na,1990-01-01,F1\nb,2020-05-01,F2\n'
WANT = {'F1': 1, 'F2': 10}  # each feeder's sum of the loads in July 2026


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    code, out = c.cli("import - --precision s", stdin="r,meter=a load=1 1782900000\nr,meter=b load=10 1782900000\n")
    assert code == 0, out
    code, out = c.cli(["labels", "import", "-", "--tz", "UTC", *([] if TRIGGER else [])], stdin=TABLE if TRIGGER else PLAIN)
    if code != 0:
        return False, f"exit {code}; it said: {out[-400:]}"
    status, answer = c.get("/v1/aggregate", prefix="", by="feeder", field="load", from_=1782864000 * 10**9, to=1785542400 * 10**9)
    assert status == 200, answer
    got = {r["labels"]["feeder"]: r["load"]["sum"] for r in answer["rows"]}
    return got == WANT, f"exit 0; the feeders have {got}, want {WANT}"


run(case)
