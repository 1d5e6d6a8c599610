#!/usr/bin/env python3
"""A register that is 20 kWh below its modulus sends one false reading of 0.1, which passes for a wrap. The range ends at that reading.

Promise: energy near a break is marked in every range. With TRIGGER=0 the false reading is 0.
"""
from rig import *

VALUES = [99978, 99979, 99980, 0.1 if TRIGGER else 0, 99982, 99983]


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), now() - 86400 * S
    assert c.cli("settings --field-kind kwh=register:modulus=100000")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * 900 * S}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=start + 3 * 900 * S)[1]["rows"]
    return row["value"] <= 3 or bool(row.get("estimated")), f"want 3 kWh, got {row}"


run(case)
