#!/usr/bin/env python3
"""A net register that stands under 1 kWh falls by over half in one step, and rises again. The fall is dropped as a reset, with no `estimated`.
A plug's register that is reset daily gives the same readings. The release c330190e counts the fall, and so cancels that plug's day.

Promise: a fall within `slack` is negative energy. With TRIGGER=0 the register falls by less than half.
"""
from rig import *

VALUES = [0.25, 0.5, 0.9, 0.3 if TRIGGER else 0.5, 0.6, 0.75]


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), now() - 86400 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * 900 * S}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=now())[1]["rows"]
    return row["value"] == 0.5 or bool(row.get("estimated")), f"want 0.5 kWh, got {row}"


run(case)
