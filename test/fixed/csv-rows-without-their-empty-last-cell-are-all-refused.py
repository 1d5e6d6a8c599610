#!/usr/bin/env python3
"""A Green Button CSV leaves out its empty NOTES cell on every row. That column is not imported, so the rows should be stored.

The cluster has a very long late window, so the file's dates do not matter. With TRIGGER=0, the header has no NOTES.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "csv-rows-without-their-empty-last-cell-are-all-refused.csv")
FLAGS = ["--meter", "home", "--tz", "America/New_York", "--column", "time=START TIME,load=USAGE (kWh)", "--ignore", "END TIME"]
WANT = [("home", 1797235200, 0.43), ("home", 1797238800, 0.44), ("home", 1797242400, 0.45)]  # meter, Unix time, load


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 7000d --hot-retention 7100d --cold-retention 7200d")
    path, data = FILE, open(FILE, "rb").read()
    if not TRIGGER:
        path = DIR + "/plain.csv"
        with open(path, "wb") as f:
            f.write(data.replace(b",NOTES", b""))
    code, out = c.cli(["write", path, *FLAGS])
    out = out.replace(path, "FILE")
    rows = c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]
    got = [(r["meter"], r["time"] // 10**9, r.get("load")) for r in rows]
    return code == 0 and got == WANT, f"exit {code}; stored {got}, want {WANT}; it said: {out[-500:]}"


run(case)
