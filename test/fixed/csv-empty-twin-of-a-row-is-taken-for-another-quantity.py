#!/usr/bin/env python3
"""An export repeats a time with no value and no status. That row must be skipped, and the three readings stored.

With TRIGGER=0, the empty row has a time of its own.
"""
from rig import TRIGGER, run
from _files import imports_exactly

WHEN = "00:00" if TRIGGER else "00:15"
FILES = {"profile.csv": f"time;kWh;Status\n2026-04-25 00:00;0,25;valid\n2026-04-25 {WHEN};;\n2026-04-25 00:30;0,5;valid\n2026-04-25 00:45;0,75;valid\n"}
FLAGS = ["--meter", "a", "--tz", "UTC", "--column", "load=kWh"]
WANT = {1777075200: 0.25, 1777077000: 0.5, 1777077900: 0.75}

run(lambda: imports_exactly(FILES, FLAGS, WANT))
