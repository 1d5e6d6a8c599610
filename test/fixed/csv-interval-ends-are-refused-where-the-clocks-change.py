#!/usr/bin/env python3
"""Some sources end the last interval before a change by the old clock: at 02:00 in spring, and at a first 03:00 in autumn.
All 12 rows must be stored, since their order shows each instant.

With TRIGGER=0, those two ends are written by the new clock.
"""
from datetime import datetime

from rig import TRIGGER, run
from _files import imports_exactly

ROWS = [  # as written, and as meant
    ("29.03.2026 01:00", "2026-03-29T00:00Z"),
    ("29.03.2026 01:30", "2026-03-29T00:30Z"),
    ("29.03.2026 02:00" if TRIGGER else "29.03.2026 03:00", "2026-03-29T01:00Z"),
    ("29.03.2026 03:30", "2026-03-29T01:30Z"),
    ("25.10.2026 01:00", "2026-10-24T23:00Z"),
    ("25.10.2026 01:30", "2026-10-24T23:30Z"),
    ("25.10.2026 02:00", "2026-10-25T00:00Z"),
    ("25.10.2026 02:30", "2026-10-25T00:30Z"),
    ("25.10.2026 03:00" if TRIGGER else "25.10.2026 02:00", "2026-10-25T01:00Z"),
    ("25.10.2026 02:30", "2026-10-25T01:30Z"),
    ("25.10.2026 03:00", "2026-10-25T02:00Z"),
    ("25.10.2026 03:30", "2026-10-25T02:30Z"),
]
FILES = {"ends.csv": "Interval end;load\n" + "".join(f"{written};{i}\n" for i, (written, _) in enumerate(ROWS, 1))}
FLAGS = ["--meter", "a", "--tz", "Europe/Vienna", "--column", "time=Interval end"]
WANT = {int(datetime.fromisoformat(meant).timestamp()): i for i, (_, meant) in enumerate(ROWS, 1)}

run(lambda: imports_exactly(FILES, FLAGS, WANT))
