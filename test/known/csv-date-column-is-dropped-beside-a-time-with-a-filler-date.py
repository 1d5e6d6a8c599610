#!/usr/bin/env python3
"""A CSV's time column has a filler date, beside the true date column. All readings are stored on the filler's day, with no notice.

Promise: `date` is joined to the time, and columns that are not used are listed.
Trigger: plain use, on default settings. pandas.to_datetime and R's strptime put the day of the run before a time of day.
Here that was three days after the readings. With TRIGGER=0 the column has only times of day.
Expected: the readings on the date of the date column, or a refusal, since the two dates contradict each other.
Got: exit 0. All 24 are three days late, and the date column is not listed as left out.
Cause: a time with a date of its own is taken, and the two dates are never compared (internal/command/csvimport/header.go).
The date column still counts as used (:188).
"""
from _files import DAY, judge, spell
from rig import TRIGGER, run

right = {("a", DAY + hour * 3600, hour + 1) for hour in range(24)}
clock = lambda at: spell(at + 3 * 86400, "%Y-%m-%d %H:%M:%S" if TRIGGER else "%H:%M:%S")
rows = "".join(f"{meter},{spell(at, '%Y-%m-%d')},{clock(at)},{value}\n" for meter, at, value in sorted(right))
run(lambda: judge(["meter,date,time,load\n" + rows], right))
