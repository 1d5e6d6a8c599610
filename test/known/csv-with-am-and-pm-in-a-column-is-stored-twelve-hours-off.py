#!/usr/bin/env python3
"""A CSV has AM or PM in a column of its own. Afternoon readings are stored in the morning, and the import exits 0.

Promise: a time is never guessed.
Trigger: plain use, on default settings. Each of 24 meters was read once, at another hour. The column has no name, as a
spreadsheet's "text to columns" leaves it, so it is not even listed as left out. NAME=AM/PM gives it one.
With TRIGGER=0, AM or PM is in the cell of the time.
Expected: the right times, or a refusal that stores no wrong one.
Got: 12 of 24 readings are 12 hours off.
Cause: only bare dates are checked against the columns that are left out (internal/command/csvimport/sequence.go), and a column
with no name is not among those (header.go).
"""
import os

from _files import DAY, judge, spell
from rig import TRIGGER, run

right = {(f"m{hour:02}", DAY + hour * 3600 + 900, hour + 1) for hour in range(24)}
header = f"meter,date,time,{os.environ.get('NAME', '')},load\n" if TRIGGER else "meter,date,time,load\n"
rows = "".join(f"{meter},{spell(at, '%Y-%m-%d,%I:%M,%p' if TRIGGER else '%Y-%m-%d,%I:%M %p')},{value}\n" for meter, at, value in sorted(right))
run(lambda: judge([header + rows], right))
