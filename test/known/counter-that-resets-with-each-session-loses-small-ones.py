#!/usr/bin/env python3
"""A counter goes back to 0 after each session. If a session's first reading is no lower than the last of the one before, the zeros are
taken for false ones. The earlier session's energy is then missing, and the row does not say `estimated`.

Promise: a reset cancels nothing. With TRIGGER=0 each session begins below the end of the last, and has no leap.
"""
from rig import *

FIRST = [2.75] if TRIGGER else [0.5, 1.5, 2.5, 3.5, 4.5]
VALUES = [0, 0, 2, 4, 6, 0, 0, 0, 2.5, 0, 0, 0, *FIRST, 5.5, 0, 0, 1, 0, 0, *FIRST, 5.5]


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), now() - 86400 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * 900 * S}\n" for i, v in enumerate(VALUES)))[0] == 204
    [row] = c.get("/v1/energy", meter="a", field="kwh", from_=start, to=now())[1]["rows"]
    return row["value"] == 20.5, f"want 20.5 kWh, got {row}"


run(case)
