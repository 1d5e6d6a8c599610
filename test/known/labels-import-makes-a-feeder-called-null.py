#!/usr/bin/env python3
"""The promise (docs/feeders.md): labels import reads CSV as it is saved, and a cell with no value ends a label. A database writes such a cell as NULL.
In the column from, the command reads such a mark as missing. In a label's column it makes a feeder of that name, with exit status 0, and the meter's
energy is reported under it.

Cause: internal/command/csvimport/labels.go copies a label's cell as it is, though :167 knows the marks.

Right: in July meter a has no feeder, or the table is refused. With TRIGGER=0, the cell is empty.
"""
from rig import TRIGGER, Cluster, run

TABLE = 'meter,from,feeder\na,NULL,F1\na,2026-06-01,NULL\nb,NULL,F1\n'
PLAIN = 'meter,from,feeder\na,,F1\na,2026-06-01,\nb,,F1\n'
WANT = {'': 1, 'F1': 10}  # each feeder's sum of the loads in July 2026


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    code, out = c.cli("import - --precision s", stdin="r,meter=a load=1 1782900000\nr,meter=b load=10 1782900000\n")
    assert code == 0, out
    code, out = c.cli(["labels", "import", "-", "--tz", "UTC", *([] if TRIGGER else [])], stdin=TABLE if TRIGGER else PLAIN)
    if code != 0:
        return TRIGGER, f"exit {code}; it said: {out[-400:]}"
    status, answer = c.get("/v1/aggregate", prefix="", by="feeder", field="load", from_=1782864000 * 10**9, to=1785542400 * 10**9)
    assert status == 200, answer
    got = {r["labels"]["feeder"]: r["load"]["sum"] for r in answer["rows"]}
    return got == WANT, f"exit 0; the feeders have {got}, want {WANT}"


run(case)
