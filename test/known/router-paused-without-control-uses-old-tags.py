#!/usr/bin/env python3
"""A router that was paused while control was down, and through a later change of --field-tags, wakes and reads lines by the old setting.

Promise: two series are never merged unless a setting says so.
Steps: control stops (the trigger), and a router is paused. Control returns, and `phase` is made a field tag. The router wakes
to a late line of each phase.
Expected: they are stored as load_L1 and load_L2, or refused for a retry.
Got: the first is stored as `load`, and the second is refused for good as its conflict.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, apart=True, flags="--fields voltage,load,load_L1,load_L2 --ignore-tags phase --autopilot=false")
    sleeper, at = c.routers[1], now()
    assert c.write(sleeper)[1] == 204
    for n in c.control * TRIGGER:
        n.kill()
    time.sleep(8)
    assert soon(lambda: c.write(sleeper)[1] == 204, 20)
    sleeper.pause()
    for n in c.control * TRIGGER:
        n.start()
    assert soon(lambda: c.cli("settings --field-tags phase")[0] == 0, 30)
    time.sleep(5)
    threading.Timer(1, sleeper.resume).start()
    code, answer = c.send(f"r,meter=x,phase=L1 load=1 {at}\nr,meter=x,phase=L2 load=2 {at}\n", sleeper)
    assert soon(lambda: c.read(prefix="x")[0] is not None, 20)
    rows = c.read(prefix="x")[2]["rows"]
    return all(row.get("load") is None for row in rows), f"the write got {code} {answer}, and a read gives {rows}"


run(case)
