#!/usr/bin/env python3
"""A counter that is declared as a register shows a single 0 between sessions. One of two readings ends below the first of the next.

Promise: energy is exact or marked. With TRIGGER=0 the counter rests at 0 before that session.
"""
from rig import *

VALUES = [0, 2, 4, 6, *[0] * (1 if TRIGGER else 2), 1, 2.5, 0, 2.75, 5.5]


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), now() - 86400 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * 900 * S}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=now())[1]["rows"]
    return row["value"] == 14 or bool(row.get("estimated")), f"want 14 kWh, got {row}"


run(case)
