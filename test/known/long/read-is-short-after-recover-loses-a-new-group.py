#!/usr/bin/env python3
"""While s1 is away, a partition moves to a new group, which stores a point. The other nodes stop, and `recover` goes on from s1.
They return, and stop as `forked`. A read of the point stays empty and `complete`, and no loss is declared.

Promise: the points of a disk that returns come back, or are a known loss. TRIGGER=0 leaves out the move.
"""
from rig import *
from _recovery import problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    for n in [c.cold, s1, s2, s3, c.r]:
        n.start()
    c.form("--autopilot=false")
    s4 = Node(c, "s4", "store")
    s4.start()
    c.load(3)
    s1.kill()
    time.sleep(4)
    if TRIGGER:
        assert soon(lambda: c.cli("move 1 --to s4")[0] == 0, 20)
        time.sleep(4)
    at = now()
    assert soon(lambda: c.write(meters=["a00"], at=at)[1] == 204, 10)
    for n in [s2, s3, s4, c.r]:
        n.kill()
    c.r = c.routers[1]
    s1.start()
    c.r.start()
    time.sleep(3)
    recovered, out = recover_without(c, "s2,s3,s4")
    assert recovered, out
    for n in [s2, s3, s4]:
        n.start()
    held = soon(lambda: c.read(at, at + 1, prefix="a00")[0] == 1 or "points_lost" in problems(c), 25)
    return held, f"a read of the point gets {c.read(at, at + 1, prefix='a00')[1:]}; problems: {sorted(problems(c))}"


run(case)
