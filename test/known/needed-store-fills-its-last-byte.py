#!/usr/bin/env python3
"""A full store is left out of its group. Another dies, so it is sent its whole backlog, and takes its disk's last byte.

Promise: repair fills no disk. TRIGGER=0 stops no store.
"""
import random
from rig import *


def case() -> tuple[bool, str]:
    meters = [f"m{i:04}" for i in range(5000)]
    c = Cluster(apart=True, start=False, meters=meters)
    small = c.stores[2]
    os.mkdir(small.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", small.dir], check=True)
    for n in [c.cold, *c.nodes]:
        n.start()
    c.form("--partitions 1 --autopilot=false")
    lines = "".join(f"r,meter={m} voltage={random.random()},load={random.random()},temperature={random.random()} AT\n" for m in meters)

    def free() -> int:
        return shutil.disk_usage(small.dir).free

    with open(small.dir + "/ballast", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, free() - (2 << 20))
    time.sleep(3)
    for _ in range(50):
        assert c.send(lines.replace("AT", str(now())))[0] == 204
    assert free() > 1 << 20
    if TRIGGER:
        c.stores[1].kill()
    return not soon(lambda: free() == 0, 30), f"the store has {free()} bytes free"


run(case)
