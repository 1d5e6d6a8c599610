#!/usr/bin/env python3
"""Control and its groups are recovered beside a side that works on, cut off from the cold store too. The cut heals, and the two must become one.

Every point that either router then acknowledges must be read through both. TRIGGER=0 leaves out `recover`.
"""
from _proof import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2)
    (s1, s2, s3), (r1, r2) = c.stores, c.routers
    c.load(2)
    cut([s1, s2, r2], [s3, r1, c.cold])
    time.sleep(8)
    if TRIGGER:
        assert soon(lambda: "is recovered" in c.cli("recover --control")[1], 60)
        assert soon(lambda: "Group 1 is recovered" in c.cli("recover --group 1,2,3,4,5,6")[1], 40)
        assert soon(lambda: c.write()[1] == 204, 30)
    heal()
    taken = [soon(lambda r=r: c.write(r)[1] == 204, 20) for r in c.routers]
    end = now()
    whole = soon(lambda: [missing(c, end, r) for r in c.routers] == [0, 0], 30)
    return all(taken) and whole, f"the routers take writes: {taken}; their complete answers lack {[missing(c, end, r) for r in (r1, r2)]}"


run(case)
