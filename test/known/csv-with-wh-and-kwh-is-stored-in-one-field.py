#!/usr/bin/env python3
"""A CSV gives some rows in kWh and others in Wh, and says so in a column. All are stored as they are, and the import exits 0.

Promise: a row that changes a field's unit is refused.
Trigger: plain use, on default settings but for the field. FORM chooses the file:
  name   the column is called unit_of_measurement, as in Home Assistant (the default)
  wide   it is called unit, and the file has voltages too
  files  it is called unit, and one command imports a file in each unit
With TRIGGER=0 all rows are in kWh.
Expected: the rows in Wh are refused or converted, or the import stops.
Got: exit 0. Those values are 1,000 times too large. The column is listed as left out, just as when it is checked.
Cause: only three names are checked (internal/command/csvimport/units.go), only beside one column of values (header.go),
and only within a file (reader.go).
"""
import os

from _files import DAY, judge, spell
from rig import TRIGGER, run

FORM = os.environ.get("FORM", "name")
header = {"name": "meter,time,kwh,unit_of_measurement\n", "wide": "meter,time,kwh,unit,voltage\n", "files": "meter,time,kwh,unit\n"}[FORM]
right = {("a", DAY + hour * 3600, 2) for hour in range(48)}
rows = [f"{meter},{spell(at)},{'2000,Wh' if TRIGGER and at >= DAY + 86400 else '2,kWh'}{',230' * (FORM == 'wide')}\n" for meter, at, _ in sorted(right)]
parts = [rows[:24], rows[24:]] if FORM == "files" else [rows]
run(lambda: judge([header + "".join(part) for part in parts], right, field="kwh"))
