#!/usr/bin/env python3
"""A file in order of local time has 40,000 meters, with a row a minute. All 4.8 million rows of the hour that repeats are refused.

The look ahead holds 4 million. With TRIGGER=0 the file has 30,000 meters.
"""
import subprocess
from rig import BIN, DIR, TRIGGER, run



def case() -> tuple[bool, str]:
    step = 1
    meters = 40_000 if TRIGGER else 30_000
    hour = [f"02:{m:02}" for m in range(0, 60, step)]
    tails = [""]
    with open(f"{DIR}/day.csv", "w") as f:
        f.write("meter,time,load\n")
        for clock in [f"01:{60 - step}", *hour, *hour, "03:00"]:
            f.writelines(f"m{m:06},2026-10-25 {clock},{tail}1\n" for m in range(meters) for tail in tails)
    done = subprocess.run([BIN, "import", f"{DIR}/day.csv", "--tz", "Europe/Berlin", "--dry-run"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    return done.returncode == 0, f"{meters} meters: exit {done.returncode}. {done.stderr[-330:]}"


run(case)
