#!/usr/bin/env python3
"""A spreadsheet's lookup of a date has failed, and the cell says #N/A. The meter's whole history of feeders is replaced, with exit 0.

Promise: rows replace a history from their earliest `from`; only an empty one means always; nothing is guessed.
Trigger: plain use, on default settings. With TRIGGER=0 the cell has the date, which is after the readings.
Expected: a refusal, or the earlier readings stay under their feeder.
Got: exit 0 with no notice. All of the meter's past counts under the new feeder. `?` does the same.
Cause: every mark of a missing value is read as "always" (internal/command/csvimport/labels.go).
"""
from _files import DAY, spell
from _labels import judge
from rig import TRIGGER, run

run(lambda: judge(f"meter,from,feeder\na,{'#N/A' if TRIGGER else spell(DAY + 86400)},F2\nb,{spell(DAY + 86400)},F2\n", {"F1": 24}))
