#!/usr/bin/env python3
"""A drill at the original's own addresses, which writes and ends while the original is down, has a loss declared in the original.

Steps: stop the cluster, and run copies of its folders in its place on the same bucket. They take points (the trigger), and stop.
Start the original again.
Expected: reads are complete, since the original has all that it acknowledged.
Got: they end with "lost". The disks and the bucket are just as after a rollback.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 1h --autopilot=false")
    c.load(8)
    time.sleep(3)
    own = len(c.acked)
    for n in c.nodes:
        n.kill()
    for n in c.nodes:
        subprocess.run(["cp", "-a", n.dir, n.dir + ".old"], check=True)
        n.start()
    assert c.settle(60)
    c.load(5 * TRIGGER)
    time.sleep(12)
    for n in c.nodes:
        n.kill()
        n.put_back()
    for n in c.nodes:
        n.start()
    time.sleep(15)
    held = soon(lambda: c.read()[0] == own, 15)
    return held, f"a read of the original's {own} points gives {c.read()[0]}, and calls {c.read()[2].get('lost')} lost"


run(case)
