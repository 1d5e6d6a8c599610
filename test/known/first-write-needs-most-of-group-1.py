#!/usr/bin/env python3
"""Group 1 loses its majority before the cluster has stored a line. The meters of other groups must still be written.

TRIGGER=0 stores a line first.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=6, apart=True, flags="--autopilot=false")
    if not TRIGGER:
        c.load(1)
    partitions = c.partitions()
    lost = set(next(p for p in partitions if p["group"] == 1)["replicas"][:2])
    sound = next(p for p in partitions if p["start"] and not lost & set(p["replicas"]))
    for name in lost:
        c.by(name).kill()
    stored = soon(lambda: c.write(meters=[sound["start"]])[1] == 204, 15)
    return stored, f"a meter of group {sound['group']} was stored: {stored}"


run(case)
