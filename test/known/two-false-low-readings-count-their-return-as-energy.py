#!/usr/bin/env python3
"""A register that is read daily, and rises by 10 kWh a day, twice sends a false low reading of over half its level. Its return counts
as energy, and is not marked as estimated.

Promise: false low readings add nothing. With TRIGGER=0 there is only one.
"""
from rig import *

VALUES = [4990, 5000, 5010, 3020, 3030 if TRIGGER else 5030, 5040, 5050]


def case() -> tuple[bool, str]:
    c, day = Cluster(flags="--fields kwh"), 86400 * S
    start = now() - 13 * day // 2
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * day}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=now())[1]["rows"]
    return row["value"] <= 60 or bool(row.get("estimated")), f"want 60 kWh, got {row}"


run(case)
