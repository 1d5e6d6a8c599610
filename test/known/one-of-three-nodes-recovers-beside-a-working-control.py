#!/usr/bin/env python3
"""The cluster is three nodes with all roles, and one is cut off. `recover --control` there must be refused, since the others serve on.

TRIGGER=0 adds a router, which is on the others' side of the cut.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    if TRIGGER:
        c.nodes, c.r = c.stores, c.stores[0]
    for n in c.stores:
        n.roles = "control,store,router"
    for n in [c.cold] + c.nodes:
        n.start()
    c.form()
    c.load(10)
    lone = c.stores[2]
    cut([lone], [n for n in c.nodes if n is not lone])
    time.sleep(10)
    code, out = c.cli("recover --control", via=lone)
    return code != 0, f"recover exits {code}: {out}"


run(case)
