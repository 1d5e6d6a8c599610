#!/usr/bin/env python3
"""A cluster that is started again after a restore from its cold URL expires history that the restored one, which may only read there, has yet to copy.

Promise: a cluster restored from the cold store has all points before the time that it states.
Steps: a cluster is stopped, and another is restored from its bucket, with a longer retention and a slow cold store of its own.
It may not write to that bucket (the trigger). The first is then started again.
Expected: the restored cluster serves all those points.
Got: the first deletes them at the end of its own retention, and the second fails reads of their time for good.
"""
from rig import *

FLAGS = "--late-window 3s --hot-retention 6s --cold-bucket 1s --cold-retention 60s --partitions 1 --autopilot=false"


def case() -> tuple[bool, str]:
    c = Cluster(flags=FLAGS)
    new = Cluster(net=2, form=False)
    start = now() // S * S
    c.load(20)
    end = now() // S * S
    want = sum(start <= at < end for _, at in c.acked)
    c.load(7)
    for n in c.nodes:
        n.kill()
    new.cold.kill()
    new.cold.start("--delay", "700ms")
    source = other_service(c, lambda method, _: TRIGGER and method == "PUT") + "/wattshed"
    code, out = new.cli(f"restore --from {source} --stores 3 --cold-url {new.cold_url} --cold-retention 1h --timeout 90s")
    assert code == 0, out
    new.cold.kill()
    for n in c.nodes:
        n.start()
    time.sleep(70)
    new.cold.start()
    held = soon(lambda: new.read(start, end)[0] == want, 20)
    return held, f"the restored cluster gives {new.read(start, end)[0]} of {want} points"


run(case)
