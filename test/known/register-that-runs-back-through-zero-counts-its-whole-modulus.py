#!/usr/bin/env python3
"""A net register with a modulus runs backwards through 0, as a new meter beside solar panels does. No reading is false.
Its energy is the whole modulus, and is not marked as estimated.

With TRIGGER=0 it runs back by as much from 500.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), now() - 86400 * S
    assert c.cli("settings --field-kind kwh=register:modulus=100000")[0] == 0
    values = [round(((2.3 if TRIGGER else 500) - 0.7 * i) % 100000, 1) for i in range(8)]
    assert c.send("".join(f"r,meter=a kwh={v} {start + 900 * i * S}\n" for i, v in enumerate(values)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=now())[1]["rows"]
    return abs(row["value"] + 4.9) < 1, f"{values} should give -4.9 kWh, and give {row}"


run(case)
