#!/usr/bin/env python3
"""Building controls and spreadsheets with a number format write the unit in each value's cell: `1680 kWh`. Every row is refused. The advice is `--missing`,
which would drop the readings, and no flag helps. The manual does not list the form.

Right: the numbers are stored if the unit is the same throughout, as with a column of units. With TRIGGER=0, the cells have no unit.
"""
import subprocess

from rig import BIN, TRIGGER, run

FILE = "time,kwh\n2026-10-14 10:00,1680 kWh\n2026-10-14 11:00,1712 kWh\n"
if not TRIGGER:
    FILE = FILE.replace(" kWh", "")
WANT = ["kwh=1680 1791972000000000000", "kwh=1712 1791975600000000000"]


def case() -> tuple[bool, str]:
    flags = "--dry-run --format csv --fields kwh,voltage --meter a --tz UTC".split()
    done = subprocess.run([BIN, "import", "-", *flags], input=FILE, capture_output=True, text=True)
    got = [line.split(" ", 1)[1] for line in done.stdout.splitlines()]
    return got == WANT and done.returncode == 0, f"exit {done.returncode}; {len(got)} of {len(WANT)} rows; it said: {done.stderr[-400:]}"


run(case)
