#!/usr/bin/env python3
"""With one replica, a run is damaged on a disk that has room for only twice its group. The group never starts again without it.

Promise: on a damaged disk the cluster settles by itself. Got: reads of that run's time fail, so nothing later can be sealed.
TRIGGER=0 leaves the disk room.
"""
import glob, random
from rig import *


def case() -> tuple[bool, str]:
    meters = [f"m{i:04}" for i in range(5000)]
    c = Cluster(stores=1, apart=True, start=False, meters=meters)
    store, began = c.stores[0], now() - 60 * S
    os.mkdir(store.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", store.dir], check=True)
    for n in [c.cold, *c.nodes]:
        n.start()
    c.form("--replicas 1 --partitions 1 --autopilot=false")
    for i in range(400):
        assert c.send("".join(f"r,meter={m} voltage={random.random()} {began + i * S // 10}\n" for m in meters))[0] == 204
    time.sleep(75)
    runs = glob.glob(store.dir + "/groups/1/run*")
    if TRIGGER:
        reserve = 64 << 20
        with open(store.dir + "/ballast", "wb") as f:
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(store.dir).free - reserve - 2 * sum(map(os.path.getsize, runs)))
    with open(max(runs, key=os.path.getsize), "r+b") as f:
        byte = f.read(5001)[5000]
        f.seek(5000)
        f.write(bytes([byte ^ 1]))

    def served() -> bool:
        return c.get("/v1/aggregate", prefix="", from_=began, to=now())[0] == 200

    assert not served()
    held = soon(served, 150)
    return held, f"the sound points are served: {held}"


run(case)
