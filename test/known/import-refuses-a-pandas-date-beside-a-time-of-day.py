#!/usr/bin/env python3
"""The promise (docs/importing.md): a date column is joined to a time of day. pandas keeps a parsed date as a timestamp at midnight, and here the time is
text. Every row is refused, for a time such as "2026-07-01T00:00:00 10:00" that the file does not hold.

Cause: internal/command/csvimport/header.go joins the two texts, and internal/command/parquettable/spell.go has given the date a midnight.

Right: both readings are stored, as they are from the CSV that pandas writes of the same table, which TRIGGER=0 uses.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = ['--tz', 'UTC']
WANT = [('a', 1782900000, 1.25), ('a', 1782900900, 2.5)]  # meter, Unix time, load
PLAIN = 'meter,date,time,load\na,2026-07-01,10:00,1.25\na,2026-07-01,10:15,2.5\n'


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
    held = code == 0 and got == WANT
    return held, f"exit {code}; stored {got}, want {WANT}; it said: {out[-400:]}"


run(case)
