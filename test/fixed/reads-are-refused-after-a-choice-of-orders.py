#!/usr/bin/env python3
"""Control is recovered from a store that missed a correction of a cold point, and the operator drops that order.

Within 45 s reads should be answered. With TRIGGER=0 there is no correction.
"""
from rig import *
from _recovery import asked, leave_first_store, recover_without, with_spare_router

DAY = 86400 * S


def case() -> tuple[bool, str]:
    c = with_spare_router()
    s1 = c.stores[0]
    at = (now() - 40 * DAY) // DAY * DAY
    assert c.cli("import -", stdin=f"r,meter=a00 voltage=1 {at}\n")[0] == 0
    c.load(2)
    time.sleep(3)
    s1.kill()
    time.sleep(2)
    if TRIGGER:
        code, out = c.cli("import --replace --yes -", stdin=f"r,meter=a00 voltage=2 {at}\n")
        assert code == 0, out
    time.sleep(5)
    leave_first_store(c)
    recovered, out = recover_without(c, "s2,s3", orders="drop")
    assert recovered and asked(out) == TRIGGER, out
    answered = soon(lambda: "rows" in c.read(prefix="a00")[2], 45)
    return answered, f"a read gets {c.read(prefix='a00')[1]}: {c.read(prefix='a00')[2].get('message')}"


run(case)
