#!/usr/bin/env python3
"""`recover` loses a delete of a meter's whole past, and the loss is accepted. Late readings of that meter are then written, and get a 204.
A router that knew of the delete is switched on again. The acknowledged readings vanish from complete answers, and status shows nothing of it.

A lost delete spares a later import or replace, but a late write leaves no record among the edits. With TRIGGER=0 the router stays off.
"""
from rig import *
from _recovery import problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    (s1, s2, s3), (old_router, new_router) = c.stores, c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(2)
    c.cold.kill()
    s1.kill()
    assert soon(lambda: c.cli("delete --meter a00 --yes")[0] == 0, 20)
    time.sleep(2)
    for n in [s2, s3, old_router]:
        n.kill()
    c.r = new_router
    for n in [c.cold, s1, new_router, Node(c, "s4", "store"), Node(c, "s5", "store")]:
        n.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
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
    return count == 2, f"a complete read has {count} of 2 acknowledged late readings, and {live} later live ones; problems: {sorted(problems(c))}"


run(case)
