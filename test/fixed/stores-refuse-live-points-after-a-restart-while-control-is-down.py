#!/usr/bin/env python3
"""After a power cut, all stores and the router return, but control does not. They must take live points.

Promise: writes and reads go on with all of control down.
Steps: default settings, and control on nodes of its own. Kill control, and every other node at that instant (the trigger).
Start all but control on their own disks.
Expected: live points are stored within a minute.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    c.load(4)
    others = (c.stores + c.routers) * TRIGGER
    for n in c.control + others:
        n.pause()
    for n in c.control + others:
        n.kill()
    for n in others:
        n.start()
    time.sleep(10)  # past the last horizon
    if soon(lambda: c.write()[1] == 204, 50):
        return True, "live points are stored"
    _, code, answer = c.write()
    read, problems = c.read()[1], sorted({p["kind"] for p in c.status().get("problems", [])})
    for n in c.control:
        n.start()
    assert soon(lambda: c.write()[1] == 204, 60), "writes do not resume with control either"
    return False, f"after 60 s a write gets {code} {[r['reason'] for r in answer.get('refused', [])]}, and a read {read}; problems: {problems}"


run(case)
