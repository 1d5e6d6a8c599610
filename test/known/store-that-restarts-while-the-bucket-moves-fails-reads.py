#!/usr/bin/env python3
"""A store that restarts while the cold store is being moved fails reads until the second copy has been made.

Promise: a read returns every acknowledged point, and the bucket can move to a new address.
Steps: copy all objects. Some points go cold. Change --cold-url, and restart each store in turn (the trigger).
Expected: reads go on, as they do without the restart.
Got: a store keeps the old address only in memory, so reads of those points fail until the objects are copied again.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags=SHORT + " --autopilot=false")
    subprocess.run(["cp", "-r", f"{c.cold.dir}/wattshed", f"{c.cold.dir}/moved"], capture_output=True)
    c.load(2)
    assert soon(lambda: all("end" in r for r in c.read()[2].get("rows", [{}])), 60), "nothing went cold"
    code, out = c.cli(f"settings --cold-url http://{c.cold.ip}:7086/moved")
    assert code == 0, out
    time.sleep(3)
    for n in c.stores * TRIGGER:
        n.kill(signal.SIGTERM)
        n.start()
        assert c.settle(60)
    held = soon(lambda: c.read()[0] == len(c.acked), 10)
    return held, f"a read gives {c.read()[0]} of {len(c.acked)} points"


run(case)
