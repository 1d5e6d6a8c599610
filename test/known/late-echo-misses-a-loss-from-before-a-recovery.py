#!/usr/bin/env python3
"""A router reports a loss only after a later recovery of the same groups, and the span that is declared begins too late.

Promise: A read that touches a known loss says so.
Steps: unseen by control, all stores restart, take points through r1, and are put back to before that. r1 is cut off. Later two
stores lose their disks and the groups are recovered (the trigger). Then r1 returns.
Expected: reads of the lost points say `lost`. Got: they are complete, since the span begins where the recovery's would.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, routers=2, flags="--cold-url= --late-window 4s --hot-retention 1h --autopilot=false")
    r1, r2 = c.routers
    c.load(2)
    cut(c.stores, c.control)
    time.sleep(1)
    snapshot(c.stores)
    for s in c.stores:
        s.kill()
    for s in c.stores:
        s.start()
    assert soon(lambda: c.write()[1] == 204, 60)
    at = now()
    assert c.write(at=at)[1] == 204
    r1.pause()
    for s in c.stores:
        s.kill()
    for s in c.stores:
        s.put_back()
        s.start()
    heal()
    assert soon(lambda: c.write(r2)[1] == 204, 60)
    r2.kill()
    r2.start()
    time.sleep(15)
    if TRIGGER:
        for s in c.stores[:2]:
            s.wipe()
        for s in c.stores[:2]:
            s.start()
        time.sleep(6)
        assert soon(lambda: c.cli("recover --group 1,2,3,4,5,6", r2)[0] == 0, 30)
    r1.resume()
    assert soon(lambda: c.write()[1] == 204, 60)
    time.sleep(5)
    count, code, answer = c.read(at, at + 1)
    assert code == 200, answer
    return count in (None, len(METERS)), f"a read has {len(answer['rows'])} of {len(METERS)} points, complete: {answer.get('complete')}"


run(case)
