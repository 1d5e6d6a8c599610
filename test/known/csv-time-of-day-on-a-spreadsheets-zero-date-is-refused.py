#!/usr/bin/env python3
"""Access, and programs that read workbooks, write a time of day on their zero date: `1899-12-30 10:00:00`. Beside a column `date`, every row is refused as
"before 1970", and no flag helps. The opposite form, a date with `00:00:00`, is read. The manual does not list this one.

Right: the time of day is joined to the row's date. With TRIGGER=0, it has no date of its own.
"""
import subprocess

from rig import BIN, TRIGGER, run

FILE = "date,time,kwh\n2026-10-14,1899-12-30 10:00:00,1680\n2026-10-14,1899-12-30 11:00:00,1712\n"
if not TRIGGER:
    FILE = FILE.replace("1899-12-30 ", "")
WANT = ["kwh=1680 1791972000000000000", "kwh=1712 1791975600000000000"]


def case() -> tuple[bool, str]:
    flags = "--dry-run --format csv --fields kwh,voltage --meter a --tz UTC".split()
    done = subprocess.run([BIN, "import", "-", *flags], input=FILE, capture_output=True, text=True)
    got = [line.split(" ", 1)[1] for line in done.stdout.splitlines()]
    return got == WANT and done.returncode == 0, f"exit {done.returncode}; {len(got)} of {len(WANT)} rows; it said: {done.stderr[-400:]}"


run(case)
