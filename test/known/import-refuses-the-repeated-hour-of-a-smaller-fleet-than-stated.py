#!/usr/bin/env python3
"""The hour that repeats in autumn is refused for far fewer meters than the manual states.

docs/importing.md: "A file in order of time may have up to 200,000 meters".

1. Make a file of 70,000 meters in order of time, in Berlin's local time, with a row for each of three fields.
   It has every quarter of an hour around the night of 25 October 2026. With TRIGGER=0 it has 60,000 meters.
2. Import it by dry run. 80,000 of its rows are refused.

With MINUTES=1 the file has 40,000 meters, one row a minute, and a column for its one field. All 4.8 million rows of that hour are refused.

Cause: the look ahead allows 200,000 rows after that hour, which is one for each meter and field, and 4 million rows within it
(internal/command/csvimport/sequence.go).
"""
import os, subprocess
from rig import BIN, DIR, TRIGGER, run

MINUTES = os.environ.get("MINUTES") == "1"


def case() -> tuple[bool, str]:
    step = 1 if MINUTES else 15
    meters = (40_000 if TRIGGER else 30_000) if MINUTES else (70_000 if TRIGGER else 60_000)
    hour = [f"02:{m:02}" for m in range(0, 60, step)]
    tails = [""] if MINUTES else ["load,", "voltage,", "temperature,"]
    with open(f"{DIR}/day.csv", "w") as f:
        f.write("meter,time,load\n" if MINUTES else "meter,time,field,value\n")
        for clock in [f"01:{60 - step}", *hour, *hour, "03:00"]:
            f.writelines(f"m{m:06},2026-10-25 {clock},{tail}1\n" for m in range(meters) for tail in tails)
    done = subprocess.run([BIN, "import", f"{DIR}/day.csv", "--tz", "Europe/Berlin", "--dry-run"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    return done.returncode == 0, f"{meters} meters: exit {done.returncode}. {done.stderr[-330:]}"


run(case)
