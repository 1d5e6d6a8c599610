#!/usr/bin/env python3
"""`recover --control` is run at a member that is cut off with a store and a router, while control works on the other side.

All reach the cold store, so the command must be refused, and no node may stop when the cut heals.
With TRIGGER=0 the other side has lost power, and the command must succeed.
"""
from _proof import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, routers=2, flags="--autopilot=false")
    c.load(2)
    near = [c.stores[0], c.r]
    far = [n for n in c.nodes if n not in near]
    cut(near, far)
    if not TRIGGER:
        power_cut(far)
    time.sleep(8)
    code, out = c.cli("recover --control")
    if not TRIGGER:
        return code == 0, out
    assert soon(lambda: c.cli("split 1", c.routers[1])[0] == 0, 30)
    heal()
    settled = c.settle(40)
    return code != 0 and "still at work" in out and settled and not stopped(far), f"{out}; the cluster settles: {settled}; stopped: {stopped(far)}"


run(case)
