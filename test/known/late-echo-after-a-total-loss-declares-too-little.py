#!/usr/bin/env python3
"""A router that alone knows of a rollback returns as its group loses every disk. The span that is declared begins too late.

Promise: an answer is whole or says that it is not, once one who saw the disks get further has returned.
Steps: all stores are put back unseen, to before a write through r2, which is paused. That time goes cold, and r2 resumes. All disks
have just been lost (the trigger), so the groups are recovered, and take their history back.
"""
import re
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, apart=True, flags=SHORT + " --autopilot=false --partitions 1")
    witness = c.routers[1]
    c.load(2)
    away = [c.cold, *c.control]
    for n in away:
        n.kill()
    time.sleep(0.5)
    snapshot(c.stores)
    at = now()
    assert soon(lambda: c.write(witness, at=at)[1] == 204, 8)
    witness.pause()
    for s in c.stores:
        s.kill()
        s.put_back()
    for n in away + c.stores:
        n.start()
    c.load(45)
    assert c.read(at, at + 1)[0] is not None, "the rollback was noticed"
    if TRIGGER:
        c.cold.kill()  # so that r2 is heard before the history is back
        for s in c.stores:
            s.wipe()
        for s in c.stores:
            s.start()
        time.sleep(8)
        assert c.cli("recover --group " + ",".join(re.findall(r"Group (\d+) has no majority", c.cli("recover --dry-run")[1])))[0] == 0
    witness.resume()
    assert soon(lambda: c.write(witness)[1] == 204 and c.read(at, at + 1, witness)[2].get("lost"), 30)
    if TRIGGER:
        c.cold.start()
    complete = soon(lambda: c.read(at, at + 1)[0] is not None, 30)
    return not complete, f"a read of the forgotten write says that it is complete: {complete}"


run(case)
