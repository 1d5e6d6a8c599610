#!/usr/bin/env python3
"""All nodes stop, and all but control start again and take writes. One store is then restarted at once, which must refuse no write.

A store that has just started may be on an old disk, and no peer has followed control and can vouch for it, so it waits before it pledges.
TRIGGER=0 stops only control at first.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    c.load(9)
    rest = c.stores + c.routers if TRIGGER else []
    for n in c.control + rest:
        n.kill()
    for n in rest:
        n.start()
    c.load(15)
    assert c.write()[1] == 204
    c.stores[0].kill()
    c.stores[0].start()
    began, refused = time.time(), []
    while (sent := time.time() - began) < 12:
        if c.write()[1] != 204:
            refused.append(f"{sent:.1f}")
        time.sleep(0.1)
    return not refused, f"{len(refused)} writes were refused, sent after {' to '.join(refused[:1] + refused[-1:]) or 0} s"


run(case)
