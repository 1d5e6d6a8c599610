#!/usr/bin/env python3
"""`recover --control` is run at a member that is cut off with a store and a router, while control works on the other side.

To that side the others are dead, so it recovers. The other side then makes a scheme (the trigger), and the cut heals.
Expected: the command is refused, or every store goes on. Got: the stores of the larger side stop as `forked`.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, routers=2, flags="--autopilot=false")
    c.load(2)
    near = [c.stores[0], c.r]
    far = [n for n in c.nodes if n not in near]
    cut(near, far)
    time.sleep(8)
    if not soon(lambda: c.cli("recover --control")[0] == 0, 30):
        return True, "it was refused"
    if TRIGGER:
        assert soon(lambda: c.cli("split 1", c.routers[1])[0] == 0, 30)
    time.sleep(8)
    heal()
    time.sleep(15)
    stopped = [n.name for n in far if n.proc.poll() is not None]
    return not stopped, f"these have stopped: {stopped}"


run(case)
