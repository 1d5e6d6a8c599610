#!/usr/bin/env python3
"""The promise (docs/importing.md): columns that are left out are listed. This Parquet file has the cluster's field voltage as a list of three phases.
The import leaves that out, says nothing of it, and exits 0.

Cause: internal/command/parquettable/table.go drops every column that is not a plain leaf before the names are compared.

Right: the output names the column voltage, as it does any other that is left out. With TRIGGER=0, a CSV file has a column that is left out.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = []
WANT = [('a', 1782900000, 1.25), ('a', 1782900900, 2.5)]  # meter, Unix time, load
PLAIN = 'meter,time,load,voltage_phases\na,1782900000,1.25,3\na,1782900900,2.5,3\n'


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    path = FILE
    if not TRIGGER:
        path = DIR + "/plain.csv"
        with open(path, "w") as f:
            f.write(PLAIN)
    code, out = c.cli(["import", path, *FLAGS])
    out = out.replace(path, "FILE")
    rows = c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]
    got = [(r["meter"], r["time"] // 10**9, r.get("load")) for r in rows]
    held = "voltage" in out and set(got) <= set(WANT)
    return held, f"exit {code}; stored {got}, want {WANT}; it said: {out[-400:]}"


run(case)
