#!/usr/bin/env python3
"""The promise: points keep full resolution for the hot retention, and a retention is shortened only with consent.

Three stores that also run control, and a router. The hot retention begins at 30 s, so that its effect shows soon.
1. Store s1 stops.
2. `wattshed settings --hot-retention 1h`. Meters report for 40 s. All points are at full resolution.
3. The site of s2, s3 and the router loses power. The operator starts s1 and a new router, and runs `recover --without s2,s3`.
4. s2, s3 and the old router come back on their own disks, and the cluster settles.
The hot retention is 30 s again, though nobody was asked or told. The points have become summaries, for good.
A longer cold retention goes back in the same way, and history is then deleted.

TRIGGER=0 stops s1 after the change.

Cause: control starts again from the survivor's settings (internal/role/control/recover_control.go). The cold store's
manifests and the returning nodes have the later ones, and nothing looks at those.
"""
import time
from rig import TRIGGER, Cluster, run, say
from _recovery import calm, recover_without

METERS = [f"{a}{i:02}" for a in "abcdefghij" for i in range(3)]


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False, meters=METERS)
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form("--late-window 4s --hot-retention 30s --cold-bucket 2s --cold-retention 2h")
    c.load(2)

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    code, out = c.cli("settings --hot-retention 1h")
    assert code == 0, out
    c.load(4)
    if not TRIGGER:
        s1.kill()
    c.load(36)
    assert not any("end" in row for row in c.read()[2]["rows"])

    for n in [s2, s3, old_router]:
        n.kill()
    s1.start()
    new_router.start()
    c.r = new_router
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    say("recover speaks of a retention:", "retention" in out)
    c.cli("accept-clocks")
    time.sleep(5)
    for n in [s2, s3, old_router]:
        n.start()
    calm(c, 90)
    time.sleep(10)
    rows = c.read()[2].get("rows", [])
    summarized = sum(row["count"] for row in rows if "end" in row)
    retention = next(line.split()[-1] for line in c.cli("settings")[1].splitlines() if line.startswith("hot-retention"))
    return not summarized, f"The hot retention is {retention}. {summarized} of {len(c.acked)} points, none 3 minutes old, are only summaries. Health {c.status().get('health')}."


run(case)
