#!/usr/bin/env python3
"""All nodes stop for 25 s, and come back with clocks that are 15 s slow. That looks like a stop of 10 s.

No live point may be refused for good. TRIGGER=0 starts the nodes with right clocks.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(2)
    for n in c.nodes:
        n.kill()
    time.sleep(25)
    for n in c.nodes:
        n.start(*["--clock-offset", "-15s"] * TRIGGER)
    time.sleep(20)
    _, code, answer = c.write()
    return code != 422, f"a live write gets {code} {answer.get('message', '')}"


run(case)
