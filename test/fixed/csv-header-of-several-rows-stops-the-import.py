#!/usr/bin/env python3
"""A solar inverter's export has a header of six rows, all before the first reading. With the columns given by position, the readings should be stored.

The cluster has a very long late window, so the file's dates do not matter. With TRIGGER=0, only the last of those rows is kept.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "csv-header-of-several-rows-stops-the-import.csv")
FLAGS = ["--meter", "roof", "--tz", "Europe/Amsterdam", "--column", "time=1,load=2", "--ignore", "3"]
WANT = [("roof", 1797235200, 20110), ("roof", 1797235500, 20185)]  # meter, Unix time, load


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 7000d --hot-retention 7100d --cold-retention 7200d")
    path, data = FILE, open(FILE, "rb").read()
    if not TRIGGER:
        path = DIR + "/plain.csv"
        with open(path, "wb") as f:
            f.write(data[data.index(b"DD.MM"):])
    code, out = c.cli(["write", path, *FLAGS])
    out = out.replace(path, "FILE")
    rows = c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]
    got = [(r["meter"], r["time"] // 10**9, r.get("load")) for r in rows]
    return code == 0 and got == WANT, f"exit {code}; stored {got}, want {WANT}; it said: {out[-500:]}"


run(case)
