#!/usr/bin/env python3
"""The promise (docs/importing.md): a row whose id is a mark of a missing value, or a number that a program has changed, is refused. In pandas 2, one gap
makes a column of ids floats, and astype(str) then gives "3002.0" and "nan". As CSV those rows are refused. As Parquet they are stored under both
names, with exit status 0.

Cause: internal/command/csvimport/table.go skips the checks of ids for Parquet, whatever the column's type.

Right: no meter "nan" or "3002.0", and exit status 1. With TRIGGER=0, the rows that have an id come as CSV.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = []
WANT = [('3002', 1782900000, 1.25)]  # meter, Unix time, load
PLAIN = 'meter,time,load\n3002,1782900000,1.25\n'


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
    held = set(got) <= set(WANT) and (code != 0 if TRIGGER else code == 0 and got == WANT)
    return held, f"exit {code}; stored {got}, want {WANT}; it said: {out[-400:]}"


run(case)
