#!/usr/bin/env python3
"""A register that reports each minute reads 0 for 23 hours, and then catches up in a sound step. A range of six days must bill
as much as its two halves, though a store counts only some of those hours by itself.

Promise: adjacent ranges add up. With TRIGGER=0 the false readings come a day later, and are counted at one time with their end.
"""
from rig import *

MINUTE, HOUR, DAY = 60 * S, 3600 * S, 86400 * S


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh --hot-retention 10d"), (now() // DAY - 7) * DAY
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    false = range(37 * 60, 60 * 60) if TRIGGER else range(61 * 60, 84 * 60)
    code, out = c.cli("import -", stdin="".join(f"r,meter=a kwh={(1000 + i) / 50 * (i not in false)} {start + i * MINUTE}\n" for i in range(144 * 60 + 1)))
    assert code == 0, out

    def bill(first: int, end: int) -> float:
        return sum(row["value"] for row in c.get("/v1/energy", meter="a", field="kwh", step="1h", from_=start + first * HOUR, to=start + end * HOUR)[1]["rows"])

    whole, halves = bill(0, 144), bill(0, 72) + bill(72, 144)
    return abs(whole - halves) < 1e-6, f"the range has {whole:g} kWh, and its halves {halves:g}"


run(case)
