#!/usr/bin/env python3
"""The promise: no repair or salvage undoes a delete, and every edit stays on record.

Default settings. Three stores that also run control, and a router.
1. Meter a00 reports. Store s1 stops.
2. `wattshed delete --meter a00` returns. No read shows a00.
3. The site of s2, s3 and the router loses power. The operator starts s1 and a new router, and runs
   `recover --without s2,s3`, as docs/deployment.md says.
4. s2, s3 and the old router come back on their own disks. All of them know of the delete. The cluster settles.
Then a read gives all the erased readings, with "complete":true. Health is ok. `wattshed edits` lists no delete.

TRIGGER=0 stops s1 after the delete.

Cause: control starts again from the survivor's view, with its old record of edits
(internal/role/control/recover_control.go). Nothing takes a lost delete back. A node that returns drops its own record.
Salvage offers only points, and judges them by the new view (internal/role/store/recovery/salvage.go).
`resume` takes the lost history's segments and labels, but not its erasures (internal/storage/catalog/edit.go).
"""
import time
from rig import TRIGGER, Cluster, now, run, say
from _recovery import calm, problems, recover_without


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
    return not count, seen


run(case)
