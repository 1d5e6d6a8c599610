#!/usr/bin/env python3
"""Two members with all roles are given up by `recover --control`, and a scheme is made. They start 70 s before their link returns.

After a minute they go on as the old control. They must go over to the new one, and not stop. TRIGGER=0 brings the link back after 15 s.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=5, start=False)
    for n in c.control:
        n.roles = "control,store,router"
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--replicas 5")
    c.load(3)
    lost = c.control[:2]
    for n in lost:
        n.kill()
    assert soon(lambda: c.cli("recover --control")[0] == 0, 60)
    assert soon(lambda: c.cli("split 1 --request-id once")[0] == 0, 30)
    cut(lost, [n for n in c.nodes if n not in lost])
    for n in lost:
        n.start()
    time.sleep(70 if TRIGGER else 15)
    heal()
    time.sleep(15)
    ended = [n.name for n in c.nodes if n.proc.poll() is not None]
    return not ended, f"these have stopped: {ended}"


run(case)
