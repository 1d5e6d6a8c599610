#!/usr/bin/env python3
"""The promise: each point is read and counted once.

Three stores that also run control. The hot retention is 12 s, so that time goes cold soon.
1. Store s1 stops. All partitions move. Meters report, and their points go cold.
2. s2 and s3 are lost. The operator starts s1, and runs `recover --without s2,s3`, which loses the move. That time is declared lost.
3. The operator accepts the loss, and imports the points again.
A complete sum over all meters counts them twice.

TRIGGER=0 moves the partitions before s1 stops.

Cause: a rebuilt group takes its segments back whole, with the rows of meters that the recovered timeline gives to other groups
(internal/role/store/recovery/placement.go).
"""
import time
from rig import DIR, TRIGGER, Cluster, call, now, run, soon
from _recovery import recover_without


def move_all(c: Cluster) -> None:
    changes = [{"move": p["id"], "to": "s3" if p["leader"] == "s2" else "s2"} for p in c.partitions() if p["until"] is None]
    assert soon(lambda: call(c.r.url + "/v1/schemes", {"request_id": "move", "changes": changes})[0] == 200, 30)
    time.sleep(6)


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    for n in [c.cold, *c.stores, c.routers[0]]:
        n.start()
    c.form("--late-window 4s --hot-retention 12s --cold-bucket 2s --autopilot=false")
    if not TRIGGER:
        move_all(c)
    s1.kill()
    time.sleep(4)
    if TRIGGER:
        move_all(c)
    c.load(3)
    time.sleep(30)

    for n in [s2, s3, c.routers[0]]:
        n.kill()
    c.r = c.routers[1]
    s1.start()
    c.r.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    c.cli("accept-clocks")
    time.sleep(20)
    assert c.cli("recover --accept-loss")[0] == 0
    with open(DIR + "/again.lp", "w") as f:
        f.writelines(f"r,meter={meter} voltage=1 {stamp}\n" for meter, stamp in sorted(c.acked))
    code, out = c.cli(f"import {DIR}/again.lp")
    assert code == 0, out
    total = c.get("/v1/aggregate", prefix="", from_=0, to=now())[1]
    assert total.get("complete"), total
    counted = sum(r["count"] for r in total["rows"])
    return counted == len(c.acked), f"A complete answer counts {counted} of {len(c.acked)} points."


run(case)
