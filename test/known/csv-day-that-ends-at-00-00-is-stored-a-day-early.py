#!/usr/bin/env python3
"""A load profile has a date, and times from 00:15 to 23:45 and then 00:00. Each day's last reading is stored 24 hours early.

Promise: where a file is in doubt, the import stops.
Trigger: plain use, on default settings. The times end their quarter hours, and a spreadsheet shows 24:00 as 00:00.
The rows are in order, so the file shows what is meant. With TRIGGER=0 the last time is 24:00.
Expected: that reading at the end of its day, or a refusal that stores no wrong one.
Got: exit 0 with no notice. The register's reading lies at the start of the day, 96 too high.
Cause: the date is joined to the time with no look at the rows around (internal/command/csvimport/header.go, sequence.go).
"""
from _files import DAY, judge, spell
from rig import TRIGGER, run

right = {("a", DAY + i * 900, 1000 + i) for i in range(1, 3 * 96 + 1)}
clock = lambda at: "24:00" if at % 86400 == 0 and not TRIGGER else spell(at, "%H:%M")
rows = "".join(f"{meter},{spell(at - 1, '%Y-%m-%d')},{clock(at)},{value}\n" for meter, at, value in sorted(right))
run(lambda: judge(["meter,date,time,kwh\n" + rows], right, field="kwh"))
