#!/usr/bin/env python3
"""Control is recovered from a store that missed a move. Points that went cold under the lost scheme are sent again, and counted twice.

With TRIGGER=0 that store has seen the move.
"""
import os, time
from rig import TRIGGER, Cluster, call, run, soon
from _recovery import calm, recover_without


def move_all(c: Cluster) -> None:
    changes = [{"move": p["id"], "to": "s3" if p["leader"] == "s2" else "s2"} for p in c.partitions() if p["until"] is None]
    assert soon(lambda: call(c.r.url + "/v1/schemes", {"request_id": "move", "changes": changes})[0] == 200, 30)
    time.sleep(5)


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form("--late-window 4s --hot-retention 1h --cold-bucket 2s --autopilot=false")
    c.load(8)
    if not TRIGGER:
        move_all(c)
    s1.kill()
    time.sleep(4)
    if TRIGGER:
        move_all(c)
    c.load(5)
    assert c.cli("settings --hot-retention 12s --yes")[0] == 0
    assert soon(lambda: all("end" in row for row in c.read()[2].get("rows", [{}])), 120), "the points did not go cold"
    time.sleep(10)

    for n in [s2, s3, old_router]:
        n.kill()
    s1.start()
    new_router.start()
    c.r = new_router
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    c.cli("accept-clocks")
    c.cli(f"retire {old_router.name}")
    time.sleep(15)

    for n in s2, s3:
        os.remove(n.dir + "/view")
        n.start()
    calm(c, 30)
    c.cli("recover --accept-loss")
    for stamp in sorted({t for _, t in c.acked}):
        c.write(at=stamp)
    assert soon(lambda: c.read()[0] is not None, 30), c.read()[2].get("message")
    counted = c.read()[0]
    return counted <= len(c.acked), f"{len(c.acked)} points were acknowledged, and a complete answer has {counted}"


run(case)
