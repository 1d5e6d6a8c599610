#!/usr/bin/env python3
"""One store of four reaches control and no other store. Its replicas must be rebuilt elsewhere after the repair delay of 15 s.

TRIGGER=0 cuts it off from control too.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, apart=True, flags="--late-window 1m")
    c.load(2)
    cut(c.stores[:1], c.stores[1:] + ([] if TRIGGER else c.control))
    replaced = soon(lambda: not any("s1" in p["replicas"] for p in c.partitions()), 60)
    return replaced, f"within a minute, s1 was replaced: {replaced}"


run(case)
