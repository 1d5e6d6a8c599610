#!/usr/bin/env python3
"""A net total that is declared as a register stands under 1 kWh, falls by over half in one step, and rises again.

Promise: energy is exact or marked. With TRIGGER=0 it falls by less than half.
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
