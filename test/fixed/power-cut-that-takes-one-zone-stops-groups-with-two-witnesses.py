#!/usr/bin/env python3
"""After a power cut one zone of three stays dark. Every group keeps a majority, and must go on, though only two zones have nodes to be its witnesses.

Promise: "The loss of a zone never waits for proof if it leaves each group a majority."
Steps: s1, s2 and s3 are in zones a, b and c, and the routers r1 and r2 in a and b. The cluster is settled. All nodes lose power.
Zones b and c come back. STORES gives another number of stores.
Expected: reads and writes go on. With TRIGGER=0 only s1 stays dead.
"""
from rig import *

STORES = int(os.environ.get("STORES", 3))


def case() -> tuple[bool, str]:
    c = Cluster(stores=STORES, routers=2, start=False)
    zone = {n: "abc"[i % 3] for kind in (c.stores, c.routers) for i, n in enumerate(kind)}
    c.cold.start()
    for n in c.nodes:
        n.start("--zone", zone[n])
    c.form()
    c.r = c.routers[1]
    c.load(3)
    time.sleep(3)
    assert c.settle(60)
    for n in c.nodes:
        n.pause()
    for n in c.nodes:
        n.kill()
    dark = [n for n in c.nodes if zone[n] == "a"] if TRIGGER else c.stores[:1]
    for n in c.nodes:
        if n not in dark:
            n.start("--zone", zone[n])
    served = soon(lambda: (c.read()[0] or 0) >= len(c.acked) and c.write()[0] == len(METERS), 90)
    waits = [p["message"] for p in c.status().get("problems", []) if p["kind"] == "awaiting_proof"]
    return served, f"without {[n.name for n in dark]}, reads and writes work within 90 s: {served}; {waits}"


run(case)
