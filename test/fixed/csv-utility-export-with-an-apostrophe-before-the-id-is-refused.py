#!/usr/bin/env python3
"""Smart Meter Texas marks each id as text with an apostrophe, as others do with ="007". No digit is lost, so the rows should be stored.

The cluster has a very long late window, so the file's dates do not matter. With TRIGGER=0, the apostrophes are left out.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "csv-utility-export-with-an-apostrophe-before-the-id-is-refused.csv")
FLAGS = ["--tz", "America/Chicago", "--column", "meter=ESIID,date=USAGE_DATE,time=USAGE_START_TIME,load=USAGE_KWH", "--ignore", "USAGE_END_TIME"]
WANT = [("10000000000000001", 1797235200, 0.311), ("10000000000000001", 1797236100, 0.298)]  # meter, Unix time, load


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 7000d --hot-retention 7100d --cold-retention 7200d")
    path, data = FILE, open(FILE, "rb").read()
    if not TRIGGER:
        path = DIR + "/plain.csv"
        with open(path, "wb") as f:
            f.write(data.replace(b"'", b""))
    code, out = c.cli(["write", path, *FLAGS])
    out = out.replace(path, "FILE")
    rows = c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]
    got = [(r["meter"], r["time"] // 10**9, r.get("load")) for r in rows]
    return code == 0 and got == WANT, f"exit {code}; stored {got}, want {WANT}; it said: {out[-500:]}"


run(case)
