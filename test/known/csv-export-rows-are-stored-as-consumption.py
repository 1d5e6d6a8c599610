#!/usr/bin/env python3
"""A CSV has a column `direction`, of import or export, beside `kwh`. The exported energy is stored as consumption, with exit 0.

Promise: docs/importing.md: the import stops at "one column of values, beside a column that seems to name several quantities".
Trigger: plain use, on default settings but for the field. A home with solar panels exports from 10:00 to 16:00.
With the column of values called `amount`, the import does stop. With TRIGGER=0 all rows are imports.
Expected: a refusal, or no export row stored as a positive value.
Got: exit 0. The day's sum is 48, though the home took 18 and gave 30. The column is only listed as left out.
Cause: the check is skipped if the column of values has its field's name (internal/command/csvimport/quantities.go).
The same holds for `phase`, `register` and `obis`, which the check knows by name too.
"""
from _files import DAY, judge, spell
from rig import TRIGGER, run

right = {("a", DAY + hour * 3600, -5 if TRIGGER and 10 <= hour < 16 else 1) for hour in range(24)}
rows = "".join(f"{meter},{spell(at)},{'export' if value < 0 else 'import'},{abs(value)}\n" for meter, at, value in sorted(right))
run(lambda: judge(["meter,time,direction,kwh\n" + rows], right, field="kwh"))
