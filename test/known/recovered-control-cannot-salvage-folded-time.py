#!/usr/bin/env python3
"""A returning store's hot points are not served again if their scheme is folded, and control has been recovered since.

Promise: after a lost majority, the hot points that any copy holds are served again.
Steps: there is no cold store. Points are acknowledged by s1 and s2. s1 loses its disk, s2 goes away, and `recover` goes on from s3.
1,300 schemes are made. Control then loses its disks and is recovered (the trigger), and s2 returns.
Expected: the points are read.
Got: they stay in the copy, and their span stays declared. Only control had the folded schemes.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--cold-url= --late-window 6s --hot-retention 12s --partitions 1 --autopilot=false --lead 1s")
    s1, s2, s3 = c.stores
    c.load(1)
    s3.kill()
    assert soon(lambda: c.write()[1] == 204, 20)
    at = now()
    assert c.write(at=at)[1] == 204
    c.load(1)
    s2.kill()
    s1.wipe()
    s1.start()
    s3.start()
    assert soon(lambda: c.cli("recover --group 1,2,3,4,5,6")[0] == 0, 30)
    assert soon(lambda: c.write()[1] == 204, 60)

    def move() -> bool:
        current = next(p for p in c.get("/v1/partitions", from_=now() + 3600 * S)[1]["partitions"] if p["until"] is None)
        return call(c.r.url + "/v1/schemes", {"changes": [{"move": current["id"]}]})[0] == 200

    for _ in range(1300):
        assert soon(move, 20)
    c.load(20)
    if TRIGGER:
        for n in c.control:
            n.wipe()
        for n in c.control:
            n.start()
        time.sleep(8)
        assert soon(lambda: c.cli("recover --control")[0] == 0, 30)
    s2.start()
    held = soon(lambda: c.read(at, at + 1)[0] == len(c.meters), 40)
    answer = c.read(at, at + 1)[2]
    return held, f"{len(answer['rows'])} of {len(c.meters)} acknowledged points are read, and complete is {answer['complete']}"


run(case)
