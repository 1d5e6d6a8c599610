#!/usr/bin/env python3
"""An export has two tables side by side, of quarter-hours and of days. Where the imported one has ended, its empty rows must be skipped.

With TRIGGER=0, the longer table ends with the shorter.
"""
from rig import TRIGGER, run
from _files import imports_exactly

TEXT = "FROM;VALUE;DAY;TOTAL\n13.10.2026 00:00;0,53;13.10.2026 00:00;7,25\n13.10.2026 00:15;0,06;14.10.2026 00:00;6,5\n"
FILES = {"both.csv": TEXT + ("13.10.2026 00:30;0,07;;\n13.10.2026 00:45;0,08;;\n" if TRIGGER else "")}
FLAGS = ["--meter", "a", "--tz", "Europe/Vienna", "--column", "time=DAY,load=TOTAL", "--ignore", "FROM,VALUE"]
WANT = {1791842400: 7.25, 1791928800: 6.5}

run(lambda: imports_exactly(FILES, FLAGS, WANT))
