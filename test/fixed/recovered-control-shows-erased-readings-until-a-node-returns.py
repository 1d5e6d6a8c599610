#!/usr/bin/env python3
"""Control is recovered from a store that missed a delete. `recover` must ask about it, and no read may then give the erased readings.

TRIGGER=0 stops that store after the delete, so nothing is asked.
"""
import time
from rig import TRIGGER, Cluster, run, say
from _recovery import asked, flagged, problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(4)
    time.sleep(2)
    before = c.read(prefix="a00")[0]
    assert before, "a00 has no readings"

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    code, out = c.cli("delete --meter a00 --yes")
    assert code == 0, out
    assert c.read(prefix="a00")[0] == 0
    time.sleep(5)
    if not TRIGGER:
        s1.kill()

    for n in [s2, s3, old_router]:
        n.kill()
    s1.start()
    new_router.start()
    c.r = new_router
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    say("recover:", out.splitlines()[:2])
    assert recovered, out
    assert asked(out) == TRIGGER, out
    time.sleep(5)
    assert not flagged(c.read(prefix="a00")[2]) and "orders_in_doubt" not in problems(c)
    count = c.read(prefix="a00")[0]
    rows = c.read(prefix="a00")[2].get("rows", [])
    return not rows and "rows" in c.read(prefix="a00")[2], f"a read gives {len(rows)} of {before} erased readings, complete: {count is not None}; problems: {sorted(problems(c))}"


run(case)
