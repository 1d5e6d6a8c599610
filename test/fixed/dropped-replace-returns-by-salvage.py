#!/usr/bin/env python3
"""`recover` drops a replace of a hot point that only the missing stores had. When they return, its value must not be stored unasked.

Promise: `recover` carries out no order unless you take it, and none turns up later. With TRIGGER=0 the replace is taken, and its value is owed:
until they return, reads must say that it may be lost.
"""
from rig import *
from _recovery import asked, recover_without


def case() -> tuple[bool, str]:
    c, at = Cluster(routers=2, flags="--late-window 4s"), now() - 3000 * S
    s1, s2, s3 = c.stores
    assert soon(lambda: c.send(f"r,meter=a00 load=1 {at}\n")[0] == 204, 20)
    time.sleep(3)
    old_router, new_router = c.routers
    s1.kill(), new_router.kill()
    time.sleep(2)
    code, out = c.cli("import --replace --yes -", stdin=f"r,meter=a00 load=2 {at}\n")
    assert code == 0, out
    s2.kill(), s3.kill(), old_router.kill()
    s1.start(), new_router.start()
    c.r = new_router
    time.sleep(3)
    recovered, out = recover_without(c, "s2,s3", orders="drop" if TRIGGER else "take")
    assert recovered and asked(out), out
    if not TRIGGER and soon(lambda: c.get("/v1/readings", meter="a00", from_=at, to=at + 1)[1].get("complete"), 3):
        return False, "a read lacks the replace that was taken, and says that it is complete"
    s2.start(), s3.start()

    def values() -> list[float]:
        return [row["load"] for row in c.get("/v1/readings", meter="a00", from_=at, to=at + 1)[1].get("rows", [])]

    soon(lambda: values() == [2], 20)
    return values() == [1 if TRIGGER else 2], f"the point has {values()}"


run(case)
