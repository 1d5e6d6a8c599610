#!/usr/bin/env python3
"""A live majority serves its acknowledged points, and a power cut that kills one store needs no operator. This is the listed case `benched`.

s3 stands still for half a second, four times, as on a busy host. Ten seconds after the last time the power fails, and s2 stays dead.
TRIGGER=0 leaves out the standstills.
"""
import threading
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    _, dead, slow = c.stores
    load = threading.Thread(target=c.load, args=(24, 0.05))
    load.start()
    time.sleep(2)
    for _ in range(4):
        if TRIGGER:
            slow.pause()
        time.sleep(0.5)
        slow.resume()
        time.sleep(2.5)
    load.join()
    status = c.status()
    say("before the cut, health:", status.get("health"), "settled:", status.get("settled"), "benched:", status.get("benched"))

    for n in c.nodes:
        n.pause()
    for n in c.nodes:
        n.kill()
    for n in c.nodes:
        if n is not dead:
            n.start()
    if soon(lambda: c.write()[1] == 204 and (c.read()[0] or 0) >= len(c.acked), 75):
        return True, "the cluster went on by itself"
    return False, f"after 75 s a write gets a {c.write()[1]} and a read a {c.read()[1]}, with {sorted({p['kind'] for p in c.status().get('problems') or []})}"


run(case)
