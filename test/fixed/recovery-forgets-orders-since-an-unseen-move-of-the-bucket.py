#!/usr/bin/env python3
"""The cold store is moved while the former bucket and one store are away, and a meter is deleted. Control is recovered from that store.

Nothing could show that store the move, so the delete must be refused until the former bucket is back, and `recover` must then find it.
With TRIGGER=0 the former bucket is there during the move.
"""
from rig import *
from _disks import iso
from _recovery import flagged, problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    later = Node(c, "later", "")
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(4)
    time.sleep(2)
    before = c.read(prefix="a00")[0]
    assert before
    s1.kill()
    snapshot([c.cold])
    shutil.copytree(c.cold.dir + ".old", later.dir)
    later.start()
    if TRIGGER:
        c.cold.kill()
    assert soon(lambda: c.cli(f"settings --cold-url http://{later.ip}:7086/wattshed")[0] == 0, 30), "the move was refused"
    if TRIGGER:
        body = json.dumps({"kind": "delete", "request_id": "early", "meters": ["a00"], "to": iso(now() - S)})
        code, out = call(c.r.url + "/v1/edits", body, timeout=60)[:2]
        if code != 503 or "move_unrecorded" not in problems(c):
            return False, f"a delete that a recovery would forget gets {code} {out}; problems: {sorted(problems(c))}"
        c.cold.start()
    assert soon(lambda: c.cli("delete --meter a00 --yes")[0] == 0, 100), "the delete was refused"
    assert c.read(prefix="a00")[0] == 0
    for n in [s2, s3, old_router]:
        n.kill()
    for n in [s1, new_router]:
        n.start()
    c.r = new_router
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    time.sleep(10)
    assert soon(lambda: "rows" in c.read(prefix="a00")[2], 20), c.read(prefix="a00")
    answer = c.read(prefix="a00")[2]
    seen = f"a read gives {len(answer['rows'])} of {before} erased readings, with a doubt: {flagged(answer)}; problems: {sorted(problems(c))}"
    return not answer["rows"], seen


run(case)
