#!/usr/bin/env python3
"""A register rises across a day in which it is silent. That day's energy by prefix lacks its share, and `unplaced` does not say so.

With TRIGGER=0 the query names the meter.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, day = Cluster(flags="--fields kwh"), 86400 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    start = (now() // day - 5) * day
    assert c.send(f"r,meter=a kwh=100 {start}\nr,meter=a kwh=130 {start + 3 * day}\n")[0] == 204
    code, answer = c.get("/v1/energy", field="kwh", from_=start + day, to=start + 2 * day, **{"prefix" if TRIGGER else "meter": "a"})
    assert code == 200, answer
    return bool(answer.get("unplaced")), f"the day's share is 10 kWh, and the answer is {answer}"


run(case)
