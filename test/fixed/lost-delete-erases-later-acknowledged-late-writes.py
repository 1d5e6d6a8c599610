#!/usr/bin/env python3
"""Control is recovered without a delete of a meter's whole past, and the operator drops it. Late readings of that meter are then written.
A router that knew of the delete is switched on again, which must erase nothing. With TRIGGER=0 the router stays off.

Before that, the delete is refused while the cold store is away, and does not take effect by itself later.
"""
import json

from rig import *
from _recovery import asked, flagged, problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    (s1, s2, s3), (old_router, new_router) = c.stores, c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(2)
    c.cold.kill()
    code, out = call(c.r.url + "/v1/edits", json.dumps({"kind": "delete", "request_id": "early", "meters": ["a00"]}), timeout=60)[:2]
    assert code == 503, (code, out)
    c.cold.start()
    time.sleep(3)
    assert c.read(prefix="a00")[0]
    s1.kill()
    assert soon(lambda: c.cli("delete --meter a00 --yes")[0] == 0, 20)
    time.sleep(2)
    for n in [s2, s3, old_router]:
        n.kill()
    c.r = new_router
    for n in [s1, new_router, Node(c, "s4", "store"), Node(c, "s5", "store")]:
        n.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3", orders="drop")
    assert recovered and asked(out), out
    assert soon(lambda: c.cli("recover --accept-loss")[0] == 0, 20)
    lines = "".join(f"r,meter=a00 voltage=2 {now() - days * 86400 * S}\n" for days in (2, 3))
    assert soon(lambda: c.send(lines)[0] == 204, 30)
    end = now() - 86400 * S
    assert soon(lambda: c.read(to=end, prefix="a00")[0] == 2, 10)
    c.load(1)
    if TRIGGER:
        old_router.start()
    time.sleep(8)
    assert soon(lambda: c.read(to=end, prefix="a00")[0] is not None, 10)
    count, live = c.read(to=end, prefix="a00")[0], c.read(from_=now() - 10 * S, prefix="a00")[0]
    return count == 2 and not flagged(c.read(prefix="a00")[2]), f"a complete read has {count} of 2 acknowledged late readings, and {live} later live ones; problems: {sorted(problems(c))}"


run(case)
