#!/usr/bin/env python3
"""The only copy of a last write returns after its time has gone cold. It is dropped, and reads say that they are complete.

Promise: No last copy is deleted, and an answer is whole or says that it is not.
Steps: s3 is down while s1 and s2 acknowledge one request. They and the router stop at once. s2 returns on a disk from just before it,
and goes on with s3. s1 returns whole, after the hot retention (the trigger).
Expected: the points are read, or declared. Got: neither, since they look like a write that never had a majority.
It is a race: in some runs the loss is declared.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags=SHORT + " --autopilot=false")
    s1, s2, s3 = c.stores
    c.load(2)
    cut(c.stores, [c.cold])  # so that no manifest tells of the write
    time.sleep(1)
    s3.kill()
    time.sleep(0.05)
    snapshot([s2])
    assert c.write()[0] == len(METERS)
    for n in (s1, s2, c.r):
        n.kill()
    s2.put_back()
    heal()
    for n in (s2, s3, c.r):
        n.start()
    assert soon(lambda: c.read()[0] is not None, 60)
    if TRIGGER:
        assert soon(lambda: (rows := c.read()[2].get("rows")) and all("count" in row for row in rows), 90), "nothing went cold"
        time.sleep(10)
    assert c.read()[0] is not None, "the loss was noticed"
    s1.start()
    held = soon(lambda: c.read()[0] == len(c.acked) or c.read()[2].get("lost"), 30)
    return held, f"a read has {c.read()[0]} of {len(c.acked)} points"


run(case)
