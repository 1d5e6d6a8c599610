#!/usr/bin/env python3
"""Control is recovered without two of its members. A line that is far too old must then be refused for good,
as `faultrun run -lasting` requires.

With TRIGGER=0 the loss is accepted first.
"""
from rig import *
from _recovery import recover_without


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    c.load(2)
    for n in c.control[1:]:
        n.kill()
    time.sleep(5)
    recovered, out = recover_without(c, "c2,c3")
    assert recovered, out
    assert TRIGGER or soon(lambda: c.cli("recover --accept-loss")[0] == 0, 20)
    assert soon(lambda: c.write()[1] == 204, 30)
    refused = soon(lambda: c.write(at=now() - 30 * 86400 * S)[1] == 422, 15)
    return refused, f"a line from 30 days ago is refused for good: {refused}"


run(case)
