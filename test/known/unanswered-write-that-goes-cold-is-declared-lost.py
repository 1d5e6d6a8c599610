#!/usr/bin/env python3
"""After plain kills, a loss is declared until an operator accepts it, though no acknowledged point is missing.

Promise: the cluster settles by itself.
Steps: all stores are killed during a write, which only one has logged. That one stays away until that time is cold (the trigger).
"""
import threading
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags=SHORT + " --autopilot=false")
    s1, s2, s3 = c.stores
    c.load(2)
    s2.pause(), s3.pause()
    threading.Timer(0.2, lambda: [s.kill() for s in c.stores]).start()
    assert c.write()[0] == 0
    s2.start(), s3.start()
    c.load(40 if TRIGGER else 3)
    s1.start()
    c.load(20)
    points, _, answer = c.read()
    rows = sum(row.get("count", 1) for row in answer["rows"])
    return points is not None, f"a read has {rows} points of {len(c.acked)} acknowledged, and says: {answer.get('message', 'complete')}"


run(case)
