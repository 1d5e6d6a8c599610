#!/usr/bin/env python3
"""A register goes to another level, back, and there again. The rises on both levels count, so one meter's `meters` is over 1.

With TRIGGER=0 it changes level once.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), (now() // S // 3600 - 2) * 3600 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    levels = [500] * 5 + [7, 500 if TRIGGER else 7] + [7] * 9
    assert c.send("".join(f"r,meter=a kwh={level + i / 100} {start + 60 * i * S}\n" for i, level in enumerate(levels)))[0] == 204
    row = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=start + 900 * S)[1]["rows"][0]
    return row["meters"] <= 1, f"the row is {row}"


run(case)
