#!/usr/bin/env python3
"""All nodes stop, and start with clocks that are a day ahead. A delete with no end takes that for the present. Once the clocks are
mended, the meter's new readings are refused for good, for a day.

Promise: after a jump of over 10 s a delete needs --to, mended clocks or accept-clocks. With TRIGGER=0 the clocks stay right.
"""
from rig import *


def restart(c: Cluster, offset: str) -> None:
    for n in c.nodes:
        n.kill()
    for n in c.nodes:
        n.start("--clock-offset", offset)


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.write()[1] == 204
    restart(c, "24h" if TRIGGER else "0s")
    time.sleep(14)
    say("delete:", *c.cli("delete --meter a01 --yes", timeout=40))
    restart(c, "0s")
    assert soon(lambda: c.cli("accept-clocks")[0] == 0, 30)
    time.sleep(5)
    assert soon(lambda: c.write(meters=["a02"])[1] == 204, 30)
    _, code, answer = c.write(meters=["a01"])
    return code == 204, f"a new reading of the deleted meter gets {code} {answer}"


run(case)
