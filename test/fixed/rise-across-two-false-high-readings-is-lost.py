#!/usr/bin/env python3
"""A register sends the same far too high reading twice in a row.

Promise: energy is exact or marked. With TRIGGER=0 there is only one false reading.
"""
from rig import *

VALUES = [500, 501, 502, 99999, 99999 if TRIGGER else 504, 505, 506]


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), now() - 86400 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * 900 * S}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=now())[1]["rows"]
    return row["value"] == 6 or bool(row.get("estimated")), f"want 6 kWh, got {row}"


run(case)
