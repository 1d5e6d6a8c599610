#!/usr/bin/env python3
"""A column called utc_offset says -5 beside local times, and the import has --tz UTC. It reads them five hours early, and exits 0.

So it does with +1, +0545 or Europe/Berlin. With TRIGGER=0 the column says -05.
"""
from rig import *


def case() -> tuple[bool, str]:
    text = f"meter,time,utc_offset,load\na,2027-01-05 08:00,{'-5' if TRIGGER else '-05'},1\n"
    done = subprocess.run([BIN, "import", "-", "--tz", "UTC", "--dry-run"], input=text, capture_output=True, text=True)
    return done.returncode != 0, f"exit {done.returncode}: {done.stdout.strip()}"


run(case)
