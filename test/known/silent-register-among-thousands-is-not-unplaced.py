#!/usr/bin/env python3
"""A register rises across a day in which it is silent. That day's energy of 4,097 meters lacks its share, and `unplaced` does not say so.

With TRIGGER=0 there are 4,096.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, day = Cluster(flags="--fields kwh"), 86400 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    start = (now() // day - 5) * day
    assert c.send(f"r,meter=a kwh=100 {start}\nr,meter=a kwh=130 {start + 3 * day}\n")[0] == 204
    assert c.send("".join(f"r,meter=a{i} kwh=1 {start + 3 * day}\n" for i in range(4095 + TRIGGER)))[0] == 204
    code, answer = c.get("/v1/energy", field="kwh", from_=start + day, to=start + 2 * day, prefix="a")
    assert code == 200, answer
    return bool(answer.get("unplaced")), f"the day's share is 10 kWh, and the answer is {answer}"


run(case)
