#!/usr/bin/env python3
"""A register is read once a day, and its meter is switched to another feeder between two readings. Each feeder's `unplaced` must
have the share of its own time, and not the whole rise.

Promise: energy has the labels of its own time. With TRIGGER=0 the switch comes at the second reading.
"""
from rig import *

HOUR, DAY = 3600 * S, 86400 * S


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), (now() // DAY - 3) * DAY
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.send(f"r,meter=a kwh=100 {start}\nr,meter=a kwh=124 {start + DAY}\n")[0] == 204
    hours = 6 if TRIGGER else 24
    code, out = c.cli("labels import - --time-format unix", stdin=f"meter,from,feeder\na,,F1\na,{(start + hours * HOUR) // S},F2\n")
    assert code == 0, out
    answers = [c.get("/v1/energy", label=f"feeder:{feeder}", field="kwh", from_=start, to=start + DAY)[1] for feeder in ("F1", "F2")]
    got = [answer["unplaced"] + sum(row["value"] for row in answer["rows"]) for answer in answers]
    return got == [hours, 24 - hours], f"the feeders have {got} of 24 kWh"


run(case)
