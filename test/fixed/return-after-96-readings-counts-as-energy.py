#!/usr/bin/env python3
"""A register that reports every 15 s reads 0.8 kWh low for an hour, and counts on meanwhile. Its fall is a break. Its return is a sound
step, and lies beyond the 96 readings that the break marks. It must not count as energy with no mark.

Promise: energy is exact or marked. With TRIGGER=0 it reads low for 20 minutes.
"""
from rig import *

STEP, HOUR = 15 * S, 3600 * S


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), (now() // HOUR - 6) * HOUR
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    low = range(60 if TRIGGER else 220, 300)
    assert c.send("".join(f"r,meter=a kwh={(5e6 + 5 * i - 800 * (i in low)) / 1000} {start + i * STEP}\n" for i in range(720)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start + HOUR, to=start + 2 * HOUR)[1]["rows"]
    return row["value"] == 1.2 or bool(row.get("estimated")), f"want 1.2 kWh, got {row}"


run(case)
