#!/usr/bin/env python3
"""The promise (docs/feeders.md): a column of end dates, such as valid_to, is refused, since it would end nothing and put energy on the wrong feeder. A
snapshot made by dbt calls that column dbt_valid_to. It is taken as a label, with exit status 0, and meter a counts under its old feeder for ever.

Cause: internal/storage/labels/labels.go know such columns by a short list of names, and nothing looks at whether a label's values are
dates.

Right: the table is refused, or in July meter a has no feeder. With TRIGGER=0, a row with an empty cell ends the label.
"""
from rig import TRIGGER, Cluster, run

TABLE = 'meter,feeder,dbt_valid_from,dbt_valid_to\na,F1,2026-01-01 00:00:00,2026-06-01 00:00:00\nb,F1,2026-01-01 00:00:00,\n'
PLAIN = 'meter,from,feeder\na,2026-01-01,F1\na,2026-06-01,\nb,2026-01-01,F1\n'
WANT = {'': 1, 'F1': 10}  # each feeder's sum of the loads in July 2026


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    code, out = c.cli("import - --precision s", stdin="r,meter=a load=1 1782900000\nr,meter=b load=10 1782900000\n")
    assert code == 0, out
    code, out = c.cli(["labels", "import", "-", "--tz", "UTC", *(['--column', 'from=dbt_valid_from'] if TRIGGER else [])], stdin=TABLE if TRIGGER else PLAIN)
    if code != 0:
        return TRIGGER, f"exit {code}; it said: {out[-400:]}"
    status, answer = c.get("/v1/aggregate", prefix="", by="feeder", field="load", from_=1782864000 * 10**9, to=1785542400 * 10**9)
    assert status == 200, answer
    got = {r["labels"]["feeder"]: r["load"]["sum"] for r in answer["rows"]}
    return got == WANT, f"exit 0; the feeders have {got}, want {WANT}"


run(case)
