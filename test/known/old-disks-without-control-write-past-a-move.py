#!/usr/bin/env python3
"""The disks of three stores and the router are put back to before some moves. Those nodes start, and control and the fourth store 15 s later.

To the stores that is a power cut with control away, so they take writes under the old scheme.
Reads must return those points. TRIGGER=0 makes no move.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, apart=True, flags="--autopilot=false")
    c.load(3)
    old, late = c.stores[:3] + c.routers, c.stores[3]
    snapshot(old)
    for p in c.partitions():
        if late.name not in p["replicas"] and TRIGGER:
            assert c.cli(f"move {p['id']} --to {late.name}")[0] == 0
    c.load(4, 1)
    for n in c.nodes:
        n.kill()
    for n in old:
        n.put_back()
        n.start()
    c.acked.clear()
    began = now()
    while now() < began + 15 * S:
        c.write()
        time.sleep(0.3)
    assert c.acked
    for n in [*c.control, late]:
        n.start()
    time.sleep(30)
    _, code, answer = c.read(began)
    assert code == 200, answer
    missing = c.acked - {(row["meter"], int(row["time"])) for row in answer["rows"]}
    return not missing, f"a read lacks {len(missing)} of {len(c.acked)} points, and complete is {answer['complete']}"


run(case)
