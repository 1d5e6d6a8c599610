#!/usr/bin/env python3
"""A load profile stamped at each interval's end, in local time, repeats 02:15 to 03:00 when the clocks go back, and not 02:00 to 02:45.
The import stores the first 03:00 an hour late, and refuses the true one as a conflict. The wrong value is not among the refused lines,
and stands when the file is sent again with offsets, as the import advises.

Promise: an ambiguous clock time is refused, never guessed; docs/modelling.md (kind power_end).
With TRIGGER=0 the same instants are spelt as the clocks show them just after the instant, and all are stored rightly.
Cause: only 02:00 to 02:59 counts as doubtful (internal/command/csvimport/clock.go, inZone), though the rows go back into that hour
after the 03:00 (sequence.go, findStretches).
"""
from datetime import datetime
from zoneinfo import ZoneInfo
from rig import *

CHANGE = 1792890000  # 2026-10-25T01:00:00Z


def case() -> tuple[bool, str]:
    c, truth = Cluster(), {CHANGE + 900 * k: 100 + k for k in range(-8, 9)}
    def table(offsets: bool) -> str:
        text = "meter,time,load\n"
        for at, load in truth.items():
            ahead = datetime.fromtimestamp(at - TRIGGER, ZoneInfo("Europe/Berlin")).utcoffset().seconds
            text += f"a,{time.strftime('%Y-%m-%d %H:%M', time.gmtime(at + ahead))}{f'+0{ahead // 3600}:00' * offsets},{load}\n"
        return text
    say(*c.cli("import --tz Europe/Berlin", stdin=table(False)))
    say(*c.cli("import --tz Europe/Berlin", stdin=table(True)))
    got = {r["time"] // S: r["load"]["sum"] for r in c.read()[2]["rows"]}
    assert got
    wrong = {at: f"{load} for {truth.get(at)}" for at, load in got.items() if truth.get(at) != load}
    return not wrong, f"wrong values: {wrong}"


run(case)
