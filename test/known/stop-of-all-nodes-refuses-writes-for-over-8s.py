#!/usr/bin/env python3
"""All nodes stop for 15 s, and start together. Routers are to wait 8 s, so a write that is sent later must be stored.

Control counts the 8 s from its first reading of the clocks, which follows its election and its wait for the stores.
TRIGGER=0 stops the nodes for 1 s.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(3)
    for n in c.nodes:
        n.kill()
    time.sleep(15 if TRIGGER else 1)
    for n in c.nodes:
        n.start()
    began = time.time()
    time.sleep(8)
    taken = c.write()[1] == 204
    assert soon(lambda: c.write()[1] == 204, 30)
    return taken, f"a write after 8 s was {'stored' if taken else 'refused'}, and the next to be stored came after {time.time() - began:.1f} s"


run(case)
