#!/usr/bin/env python3
"""The promise (docs/importing.md): ids stay as they are, and one that a program has changed is refused, since it would make another meter. Spark gives
Oracle's NUMBER columns the type DECIMAL(38,10), meter numbers included. The import stores the readings under the id 30020000000000e-10, with exit
status 0.

Cause: internal/command/parquettable/spell.go spells a decimal as its unscaled digits and an exponent, which suits only values. A Unix time in
such a column is refused for the same reason.

Right: the id 3002, or a refusal. With TRIGGER=0, the rows come as CSV.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = []
WANT = [('3002', 1782900000, 1.25), ('3002', 1782900900, 2.5)]  # meter, Unix time, load
PLAIN = 'meter,time,load\n3002,1782900000,1.25\n3002,1782900900,2.5\n'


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
    held = code == 0 and got == WANT or TRIGGER and code != 0 and set(got) <= set(WANT)
    return held, f"exit {code}; stored {got}, want {WANT}; it said: {out[-400:]}"


run(case)
