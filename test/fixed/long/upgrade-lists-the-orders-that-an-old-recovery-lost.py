#!/usr/bin/env python3
"""4c6f07b7 recovers control without a delete and a field, which no record has. All nodes are then upgraded, and those that knew the
orders return. Reads must be flagged until the operator has taken the orders, and right after that.

With TRIGGER=0 no order is lost, and the doubt ends by itself. Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
from rig import *
from _recovery import flagged, lacked_orders, problems, recover_without


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False, binary=os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed")
    (s1, s2, s3), (old_router, new_router) = c.stores, c.routers
    for n in [c.cold, s1, s2, s3, old_router]:
        n.start()
    c.form()
    c.load(2)
    c.cold.kill()
    s1.kill()
    for command in ["delete --meter a00 --yes", "settings --add-fields kwh"] * TRIGGER:
        assert soon(lambda command=command: c.cli(command)[0] == 0, 20)
    time.sleep(2)
    for n in [s2, s3, old_router]:
        n.kill()
    c.r = new_router
    for n in [c.cold, s1, new_router]:
        n.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    c.binary = BIN
    for n in c.nodes:
        n.kill()
        n.binary = BIN
    for n in c.nodes:
        n.start()
    if TRIGGER:
        assert soon(lambda: len(lacked_orders(c)) == 2, 60), lacked_orders(c)
        assert soon(lambda: flagged(c.read(prefix="a00")[2]), 30)
        code, out = c.cli("recover --take " + ",".join(lacked_orders(c)))
        assert code == 0, out
        say(out)
    assert soon(lambda: "orders_in_doubt" not in problems(c) and c.read(prefix="a00")[0] is not None, 60), problems(c)
    count, fields = c.read(prefix="a00")[0], c.get("/v1/fields")[1]["fields"]
    assert soon(lambda: c.cli("delete --meter a01 --to 1h --yes")[0] == 0, 20)
    return (count == 0) == TRIGGER == ("kwh" in fields), f"a00 has {count} readings, and the fields are {fields}"


run(case)
