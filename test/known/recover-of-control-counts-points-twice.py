#!/usr/bin/env python3
"""The promise: each point is under the partition that its timestamp names, and is read and counted once.

The manual says that `recover` of control may lose a scheme that only silent nodes know, "and the points under it".
Those points are not lost. They come back in the wrong groups, and are then stored a second time in the right ones.

Three stores that also run control, and a router. The late window is 4 s, so that blocks reach the cold store soon.
1. Store s1 stops. Partitions move. Meters report, and their blocks are copied to the cold store.
2. The site of s2, s3 and the router loses power. The operator starts s1 and a new router, and runs `recover --without s2,s3`.
3. s2 and s3 come back, and stop as `forked`. The operator follows docs/troubleshooting.md, "A forked node", step 2.
   With RESEND=1 they stay away, and the collectors send their points again.
4. The operator accepts any loss that is left.
Then reads give the points twice, and aggregates count them twice, with "complete":true.

TRIGGER=0 moves the partitions before s1 stops.

Cause: a rebuilt group takes back the cold store's copies with no look at the timeline, both as whole blocks
(internal/storage/catalog/stranded.go) and point by point (internal/storage/cold/absorb.go). Under the recovered
timeline their points belong to other groups, where salvage or a resend stores them again.
"""
import collections, os, time
from rig import TRIGGER, Cluster, call, now, run, say, soon
from _recovery import calm, problems, recover_without

RESEND = os.environ.get("RESEND") == "1"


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
    c.form("--late-window 4s --hot-retention 1h --autopilot=false")
    c.load(8)
    if not TRIGGER:
        move_all(c)
    s1.kill()
    time.sleep(4)
    if TRIGGER:
        move_all(c)
    c.load(5)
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

    if RESEND:
        for stamp in sorted({t for _, t in c.acked}):
            assert soon(lambda: c.write(at=stamp)[0] == len(c.meters), 30), "a resend was refused"
    else:
        for n in s2, s3:
            n.start()
        time.sleep(8)
        for n in s2, s3:
            if n.proc.poll() is not None:
                say(n.name, "has stopped:", n.log()[-1][:150])
                os.remove(n.dir + "/view")
                n.start()
        calm(c, 60)
    say("problems:", problems(c))
    if "points_lost" in problems(c):
        assert c.cli("recover --accept-loss")[0] == 0
    assert soon(lambda: c.read()[0] is not None, 30), c.read()[2].get("message")

    answer = c.read()[2]
    twice = [k for k, n in collections.Counter((r["meter"], r["time"]) for r in answer["rows"]).items() if n > 1]
    _, total = c.get("/v1/aggregate", prefix="", from_=0, to=now())
    counted = sum(r["count"] for r in total.get("rows", []))
    seen = (f"{len(c.acked)} points were acknowledged. /v1/readings gives {len(answer['rows'])} rows, {len(twice)} of them twice, "
            f"complete={answer.get('complete')}. /v1/aggregate counts {counted}. Health {c.status().get('health')}.")
    return not twice and counted <= len(c.acked), seen


run(case)
