#!/usr/bin/env python3
"""A switching log has a date and a time in two columns. The meter changes its feeder at midnight, and not at 14:00.

Promise: points have the labels of their own time, docs/feeders.md (`labels import` reads CSV as spreadsheets save it).
Trigger: plain use, on default settings. The header is meter,date,time,feeder, which `wattshed import` would join. As it is, the
table is refused, with the advice to name the date `from`. So it gets --column from=date or, as here, that name.
With TRIGGER=0 the date and the time are in one cell.
Expected: the change at 14:00, or a refusal.
Got: exit 0 with no notice. 14 hours count under the wrong feeder, and `time` has become a label.
Cause: a column called time is refused only if there is no `from` (internal/storage/labels/labels.go).
"""
from _files import DAY, spell
from _labels import judge
from rig import TRIGGER, run

table = f"meter,from,time,feeder\na,{spell(DAY, '%F')},14:00,F2\n" if TRIGGER else f"meter,from,feeder\na,{spell(DAY, '%F')} 14:00,F2\n"
run(lambda: judge(table, {"F1": 14, "F2": 10}))
