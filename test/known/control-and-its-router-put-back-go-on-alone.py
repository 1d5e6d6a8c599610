#!/usr/bin/env python3
"""Control's disks and the only router's folder are put back to before a split, and the fourth store starts 30 s late.

No manifest has been written since, so to the others that is a power cut with one dead store, and they go on.
The store must not stop. TRIGGER=0 leaves the router's folder as it is.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, flags="--autopilot=false")
    c.load(3)
    old, late = c.control + c.routers * TRIGGER, c.by("s4")
    snapshot(old)
    assert c.cli("split 1")[0] == 0
    c.load(6)
    for n in c.nodes:
        n.kill()
    for n in old:
        n.put_back()
    for n in c.control + c.routers:
        n.start()
    time.sleep(30)
    late.start()
    time.sleep(15)
    return late.proc.poll() is None, f"s4 has stopped: {late.proc.poll() is not None}"


run(case)
