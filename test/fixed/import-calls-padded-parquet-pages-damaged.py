#!/usr/bin/env python3
"""fastparquet 2025.12.0 wrote this file with gzip, two row groups and 96-bit times, and ended each page with 8 spare bytes.
Its rows must be stored, with no warning.

With TRIGGER=0, the rows come as CSV.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

SIX = 1793685600  # 2026-11-03T06:00:00Z
WANT = [("west/17", SIX, 4.5), ("west/17", SIX + 1800, 4), ("west/204", SIX, 6.25), ("west/204", SIX + 1800, 6), ("west/9", SIX + 3600, 3.5)]


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    path = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
    if not TRIGGER:
        with open(path := DIR + "/rows.csv", "w") as f:
            f.write("meter,time,temperature\n" + "".join(f"{m},{t},{x}\n" for m, t, x in WANT))
    code, out = c.cli(["import", path, "--tz", "UTC"])
    said = out.replace(path, "FILE")
    got = [(r["meter"], r["time"] // 10**9, r["temperature"]) for r in c.read()[2]["rows"]]
    return code == 0 and got == WANT and "warning" not in said, f"exit {code}; {len(got)} of 5 rows; it said: {said[-300:]}"


run(case)
