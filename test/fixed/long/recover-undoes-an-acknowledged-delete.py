#!/usr/bin/env python3
"""Control is recovered from a store that missed a delete. Once that is taken, the nodes that return must not bring its readings back.

TRIGGER=0 stops that store after the order, so `recover` asks nothing.
"""
import time
from rig import TRIGGER, Cluster, now, run, say
from _recovery import asked, calm, problems, recover_without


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
    assert recovered and asked(out) == TRIGGER, out
    time.sleep(5)
    say("while s2 and s3 are away, a00 has", c.read(prefix="a00")[0], "readings in a complete answer")

    for n in [s2, s3, old_router]:
        n.start()
    calm(c, 90)
    count, code, answer = c.read(prefix="a00", to=now())
    deletes = [e for e in c.get("/v1/edits")[1].get("edits") or [] if e["kind"] == "delete"]
    seen = (f"{before} readings of a00 were erased. With every disk back, a read gives {len(answer.get('rows', []))} of them, "
            f"HTTP {code}, complete={answer.get('complete')}. Deletes on record: {len(deletes)}. "
            f"Health {c.status().get('health')}, problems {sorted(problems(c))}.")
    return count == 0 and len(deletes) == 1, seen


run(case)
