#!/usr/bin/env python3
"""A column says CET beside local times, and the import has --tz UTC. It reads them an hour late, and only lists that column as left out.

With TRIGGER=0 the column says +01:00.
"""
from rig import *


def case() -> tuple[bool, str]:
    text = f"meter,time,zone,load\na,2027-01-05 08:00,{'CET' if TRIGGER else '+01:00'},1\n"
    done = subprocess.run([BIN, "import", "-", "--tz", "UTC", "--dry-run"], input=text, capture_output=True, text=True)
    return done.returncode != 0, f"exit {done.returncode}: {done.stdout.strip()}"


run(case)
