#!/usr/bin/env python3
"""A control leader of the second release says that the disk of a store which `recover` gave up can go.

Promise: a retired node's disk can go.
Steps: all nodes but control's are upgraded (the trigger; without it, all are). Points are written while s3 is down. s1 dies,
s2 loses its disk, and the groups are recovered from s3. Then s1 is retired.
Expected: s1 stays `retiring`, since it has the only copy of those points.
Got: it is called retired. Needs WATTSHED_SECOND_RELEASE, the path of that program.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=6, apart=True, start=False, binary=os.environ["WATTSHED_SECOND_RELEASE"])
    spare, old, (s1, s2, s3) = c.stores[3:], c.control * TRIGGER, c.stores[:3]
    for n in c.nodes:
        if n not in spare:
            n.start()
    assert c.cli("init --stores 3 --autopilot=false")[0] == 0 and c.settle(60)
    c.binary = BIN
    for n in c.nodes:
        if n not in old:
            n.binary = BIN
        if n not in old + spare:
            n.kill(signal.SIGTERM)
            n.start()
            time.sleep(1)
            c.settle(30)
    c.load(2)
    s3.kill()
    c.load(4)
    s1.kill()
    s2.wipe()
    for n in [s3, *spare]:
        n.start()
    time.sleep(8)
    assert soon(lambda: c.cli("recover --group " + ",".join(os.listdir(s3.dir + "/groups")))[0] == 0, 20)
    code, out = c.cli("retire s1 --wait 20s")
    assert soon(lambda: c.read()[1] == 200, 30)
    count = len(c.read()[2]["rows"])
    return code != 0 or count == len(c.acked), f"{out.splitlines()[-1]} A read has {count} of {len(c.acked)} points"


run(case)
