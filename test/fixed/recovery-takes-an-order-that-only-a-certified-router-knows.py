#!/usr/bin/env python3
"""A field is added in a cluster with credentials. Then the stores that know of it are lost, and only a router is left that does.

Control believes no order on a router's word, so `recover` must find it in the cold store, ask, and keep the field.
With TRIGGER=0 the surviving store knows of the field, and nothing is asked.
"""
from rig import *
from _guards import Secure
from _recovery import asked, flagged, recover_without


def case() -> tuple[bool, str]:
    c = Secure(routers=2)
    (s1, s2, s3), (informed, spare) = c.stores, c.routers
    c.load(2)
    spare.kill()
    if TRIGGER:
        s1.kill()
    assert soon(lambda: c.cli("settings --add-fields kwh")[0] == 0, 30), "the field was not added"
    time.sleep(3)
    for n in s1, s2, s3, informed:
        n.kill()
    c.r = spare
    c.up(s1), c.up(spare)
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    assert soon(lambda: c.cli("recover --accept-loss")[0] == 0, 20)
    c.up(informed)

    seen = []
    for via in spare, informed:
        at = now()
        stored = soon(lambda: c.send(f"r,meter=a00 kwh=7 {at}\n", via)[0] == 204, 20)
        answer = c.read(at, at + 1, via)[2]
        seen.append(stored and [row.get("kwh") for row in answer.get("rows", [])] == [7] and not flagged(answer))
    return all(seen) and asked(out) == TRIGGER, f"recover asked: {asked(out)}; each router stores and reads the field with no doubt: {seen}"


run(case)
