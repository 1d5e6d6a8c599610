#!/usr/bin/env python3
"""After plain kills, a loss is declared until an operator accepts it, though no acknowledged point is missing.

Promise: the cluster settles by itself.
Steps: two stores are killed, a write gets no answer, and the third is killed. It stays away until that time is cold (the trigger).
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags=SHORT + " --autopilot=false")
    s1, s2, s3 = c.stores
    c.load(2)
    s2.kill(), s3.kill()
    assert c.write()[0] == 0
    s1.kill()
    s2.start(), s3.start()
    c.load(40 if TRIGGER else 3)
    s1.start()
    c.load(20)
    points, _, answer = c.read()
    rows = sum(row.get("count", 1) for row in answer["rows"])
    return points is not None, f"a read has {rows} points of {len(c.acked)} acknowledged, and says: {answer.get('message', 'complete')}"


run(case)
