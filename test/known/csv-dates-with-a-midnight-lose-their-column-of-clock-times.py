#!/usr/bin/env python3
"""A CSV's dates are spelt `2027-01-05 00:00:00`, beside a column of clock times. All readings are stored at midnight, with exit 0.

Promise: docs/importing.md: the import stops at "dates alone, beside a column of clock times".
Trigger: plain use, on default settings. Databases and spreadsheets save a date so. Each meter is read once a day, and the
column is called `read time`. With plain dates the import does stop. With TRIGGER=0 the dates are plain, and --column names the time.
Expected: the right times, or a refusal that stores no wrong one.
Got: every reading is up to 23 hours early. The column is only listed as left out.
Cause: a date with 00:00:00 is not a bare one (internal/command/csvimport/times.go), so nothing is checked (sequence.go).
"""
from _files import DAY, judge, spell
from rig import TRIGGER, run

right = {(f"m{hour:02}", DAY + day * 86400 + hour * 3600 + 900, hour) for hour in range(24) for day in range(3)}
rows = "".join(f"{meter},{spell(at, '%Y-%m-%d 00:00:00,%H:%M' if TRIGGER else '%Y-%m-%d,%H:%M')},{value}\n" for meter, at, value in sorted(right))
run(lambda: judge(["meter,date,read time,load\n" + rows], right, "--tz UTC" if TRIGGER else "--tz UTC --column time=read_time"))
