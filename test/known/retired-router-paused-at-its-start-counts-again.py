#!/usr/bin/env python3
"""A router is retired in its first 2 s, and then paused for 6 s. It must stay retired.

TRIGGER=0 lets it run for 5 s first.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2)
    time.sleep(0 if TRIGGER else 5)
    assert c.cli("retire r2")[0] == 0
    c.by("r2").pause()
    time.sleep(6)
    c.by("r2").resume()
    time.sleep(4)
    state = next(n["state"] for n in c.status()["nodes"] if n["name"] == "r2")
    return state == "retired", f"the router is {state}"


run(case)
