#!/usr/bin/env python3
"""A backup is pruned while a cluster that may only read its bucket is restored from it.

Promise: a cluster restored from a backup has all that was acknowledged before the backup began.
Steps: a backup is restored, with a slow cold store and a key that may not write to the source (the trigger).
The old cluster backs up twice more, with a short --keep, once that backup's data has expired there.
Expected: the restored cluster serves all the points.
Got: objects that it has yet to copy are deleted, and reads of their time fail for good.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 3s --hot-retention 6s --cold-bucket 1s --cold-retention 60s --partitions 1 --autopilot=false")
    new = Cluster(net=2, form=False)
    c.load(20)
    backup = f"backup --to http://{c.cold.ip}:7086/backups --keep 2s"
    assert c.cli(backup)[0] == 0
    new.cold.kill()
    new.cold.start("--delay", "700ms")
    source = other_service(c, lambda method, _: TRIGGER and method == "PUT") + "/backups"
    code, out = new.cli(f"restore --from {source} --stores 3 --cold-url {new.cold_url} --cold-retention 1h --timeout 90s")
    assert code == 0, out
    new.cold.kill()
    time.sleep(60)
    for _ in range(3):
        assert c.cli(backup)[0] == 0
        time.sleep(3)
    new.cold.start()
    held = soon(lambda: new.read()[0] == len(c.acked), 20)
    return held, f"the restored cluster gives {new.read()[0]} of {len(c.acked)} points, with status {new.read()[1]}"


run(case)
