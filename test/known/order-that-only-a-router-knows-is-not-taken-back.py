#!/usr/bin/env python3
"""Control is recovered from a store that missed a longer cold retention. A router that knows of it returns, and the old one stays.

TRIGGER=0 stops that store after the change.
"""
import time
from rig import TRIGGER, Cluster, run, soon
from _recovery import problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(1)

    def retention() -> list[str]:
        return [" ".join(line.split()) for line in c.cli("settings")[1].splitlines() if "cold" in line and "retention" in line]
    if TRIGGER:
        s1.kill()
    assert soon(lambda: c.cli("settings --cold-retention 9000d")[0] == 0, 15)
    time.sleep(2)
    ordered = retention()
    assert ordered
    for n in [s1, s2, s3, old_router]:
        n.kill()
    s1.start()
    new_router.start()
    c.r = new_router
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    old_router.start()
    assert soon(lambda: c.write(via=old_router)[1] == 204, 20), old_router.log()[-3:]
    return soon(lambda: retention() == ordered, 10), f"want {ordered}, got {retention()}; problems: {sorted(problems(c))}"


run(case)
