#!/usr/bin/env python3
"""All nodes stop for 25 s, and come back with clocks that are 15 s slow. A request of three live points looks like three fast meters.

No live point may be refused for good. TRIGGER=0 sends a hundred meters.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(2)
    for n in c.nodes:
        n.kill()
    time.sleep(25)
    for n in c.nodes:
        n.start("--clock-offset", "-15s")
    time.sleep(20)
    _, code, answer = c.write(meters=METERS[:3] if TRIGGER else METERS)
    return code != 422, f"a live write gets {code} {answer.get('message', '')}"


run(case)
