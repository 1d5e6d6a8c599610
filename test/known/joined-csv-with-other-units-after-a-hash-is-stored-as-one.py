#!/usr/bin/env python3
"""Two exports are joined. One's line of units says kW and the other's W. If that line begins with #, all is stored as one, with exit 0.

Promise: docs/importing.md: the import stops at "a line that could be another header or other units, as when exports are joined".
Trigger: plain use, on default settings. Without the #, the import does stop. With TRIGGER=0 both are in kW.
Expected: a refusal that stores no value in W.
Got: exit 0. The second day's values are 1,000 times too large. The other units count as "a title or a repeated header".
Cause: of a line that begins with #, only the first cell is compared (internal/command/csvimport/subheads.go).
"""
from _files import DAY, judge, spell
from rig import TRIGGER, run


def export(day: int, unit: str, value: int) -> str:
    return f"meter,time,load\n#units,,{unit}\n" + "".join(f"a,{spell(day + hour * 3600)},{value}\n" for hour in range(24))


second = export(DAY + 86400, "W", 2000) if TRIGGER else export(DAY + 86400, "kW", 2)
run(lambda: judge([export(DAY, "kW", 2) + second], {("a", DAY + hour * 3600, 2) for hour in range(48)}))
