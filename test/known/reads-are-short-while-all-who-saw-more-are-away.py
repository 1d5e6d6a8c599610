#!/usr/bin/env python3
"""All disks but one store's go back by some seconds, while that store is away. Reads lack those points, and say that they are complete.

Promise: an answer is whole or says that it is not.
The disks and the bucket are the same as if the power had failed at the moment of the copies, and that store had stayed dead.
With TRIGGER=0 that store starts with the others.
"""
from _proof import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--autopilot=false")
    away = c.stores[0]
    others = [n for n in c.nodes if n is not away]
    c.load(2)
    cut(c.stores, [c.cold])  # so that no manifest tells of the later writes
    snapshot(others)
    c.load(3)
    end = now()
    power_cut(c.nodes)
    heal()
    for n in others:
        n.put_back()
    for n in others if TRIGGER else c.nodes:
        n.start()
    lacks = worst(c, end, 20)
    return lacks == 0, f"a complete answer lacks {lacks} of {len(c.acked)} acknowledged points"


run(case)
