#!/usr/bin/env python3
"""Three nodes with all roles and one that is only a store lose power, and that store stays dead.

Control cannot tell this from a rollback of its own disks, and waits for the store. Writes must be taken again with no
operator. TRIGGER=0 has the store die 6 s before the rest, so that control has recorded it as down.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, start=False)
    for n in c.control:
        n.roles += ",router"
    c.nodes, c.r = c.stores, c.control[0]
    for n in [c.cold, *c.nodes]:
        n.start()
    c.form("--autopilot=false")
    c.load(3)
    c.by("s4").kill()
    time.sleep(0 if TRIGGER else 6)
    for n in c.control:
        n.kill()
    for n in c.control:
        n.start()
    time.sleep(10)
    taken = soon(lambda: c.write()[0] == len(c.meters), 80)
    return taken, f"{c.write()[0]} of {len(c.meters)} points are taken; problems: {[p['kind'] for p in c.status().get('problems', [])]}"


run(case)
