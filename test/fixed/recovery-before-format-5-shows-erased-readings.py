#!/usr/bin/env python3
"""A cluster of 4c6f07b7 deletes a meter while one store is down, and then loses the other two for good. This build recovers it from that store.

The manifests in the cold store have the delete, so `recover` must ask about it, and carry it out if it is taken.
With TRIGGER=0 the operator drops it, and the readings must stay. Needs $WATTSHED_RELEASES.
"""
from rig import *
from _recovery import asked, flagged, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False, binary=os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed")
    s1, s2, s3 = c.stores
    old_router, new_router = c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    assert c.cli("import -", stdin=f"r,meter=a00 voltage=2 {now() - 40 * 86400 * S}\n")[0] == 0
    c.load(4)
    time.sleep(2)
    before = c.read(prefix="a00")[0]
    assert before
    s1.kill()
    time.sleep(2)
    code, out = c.cli("delete --meter a00 --yes")
    assert code == 0 and c.read(prefix="a00")[0] == 0, out
    time.sleep(10)
    for n in [s2, s3, old_router]:
        n.kill()
    c.binary = s1.binary = new_router.binary = BIN
    s1.start()
    new_router.start()
    c.r = new_router
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3", orders="take" if TRIGGER else "drop")
    assert recovered and asked(out), out
    time.sleep(10)
    doubted = flagged(c.read(prefix="a00")[2])
    c.cli("recover --accept-loss")
    assert soon(lambda: c.read(prefix="a00")[0] is not None, 30), c.read(prefix="a00")
    after = c.read(prefix="a00")[0]
    return after == (0 if TRIGGER else before), f"once the loss is accepted, a complete read has {after} of {before} erased readings; it had a doubt until then: {doubted}"


run(case)
