#!/usr/bin/env python3
"""Control is down, and one store is restarted at once. Reads that reach the present must go on.

The store waits 4 s for control's members to say whether its disk is an old copy, and gives no pledge meanwhile.
TRIGGER=0 leaves the store running.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    c.load(9)
    for n in c.control:
        n.kill()
    c.load(6)
    if TRIGGER:
        c.stores[0].kill()
        c.stores[0].start()
    points, code, answer = c.read(to=now() + 60 * S)
    return points == len(c.acked), f"the read has {points} of {len(c.acked)} points: {code} {answer.get('message', '')}"


run(case)
