#!/usr/bin/env python3
"""A register at 5,000 that rises by 1 kWh a day twice reads 5 kWh low. The range begins after the fall, and has the return.

Promise: energy near a break is marked in every range. With TRIGGER=0 there is only one false reading.
"""
from rig import *

VALUES = [5000, 5001, 5002, 4998, 4999 if TRIGGER else 5004, 5005, 5006]


def case() -> tuple[bool, str]:
    c, day = Cluster(flags="--fields kwh"), 86400 * S
    start = now() - 13 * day // 2
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * day}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start + 4 * day, to=now())[1]["rows"]
    return row["value"] <= 2 or bool(row.get("estimated")), f"want 2 kWh, got {row}"


run(case)
