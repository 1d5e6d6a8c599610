#!/usr/bin/env python3
"""A store loses every link but the one to its group's resting spare, and while nobody writes to the group, all its reads fail.

Promise: "A query over any range returns every acknowledged point in that range exactly once".
Default settings. The group's two other stores reach each other, control and the routers.
Cause: only writes tell a leader that it is missed (consensus/lastack.go, Admit), and control tries only the standby, which has no
leader and so is not caught up (planner/leaders.go, ledUnheard).
TRIGGER=0 cuts that last link too.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=6, routers=2, apart=True)
    began = now()
    c.load(25)
    first = c.partitions()[0]
    leader = c.by(first["leader"])
    spare = c.by(first["replicas"][first["replicas"].index(leader.name) - 1])
    cut([leader], [n for n in c.nodes if n != leader and (n != spare or not TRIGGER)])
    end, failed = time.time() + 80, 0
    while time.time() < end:
        count, code, answer = c.read(began)
        if count == len(c.acked):
            return not failed, f"{failed} reads failed, and the next had every point"
        failed += 1
    return False, f"all {failed} reads in 80 s failed: {code} {answer.get('message')}"


run(case)
