#!/usr/bin/env python3
"""The promise (docs/importing.md): numbers may have a decimal comma, "1,250" is never guessed, and --decimal says which mark is meant. A European CSV
that Spark, DuckDB or pandas turns into Parquet keeps such values as text. With --decimal "," they are stored as 1250 and 2500, with exit status 0.

Cause: internal/command/csvimport/table.go sets the decimal mark to a point for every Parquet file, also for columns of text and over --decimal.

Right: 1.25 and 2.5, or no value stored. With TRIGGER=0, the same cells come as CSV.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = ['--decimal', ',']
WANT = [('a', 1782900000, 1.25), ('a', 1782900900, 2.5)]  # meter, Unix time, load
PLAIN = 'meter;time;load\na;1782900000;1,250\na;1782900900;2,500\n'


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
