#!/usr/bin/env python3
"""A backup whose points are mostly in the open window is restored on disks that hold them, but not also the block that they become.

Promise: disks that fill together drain when data can go cold. Got: nothing is sealed, so nothing goes cold, and writes stay refused.
TRIGGER=0 leaves room.
"""
import glob, random
from rig import *


def case() -> tuple[bool, str]:
    meters = [f"m{i:04}" for i in range(5000)]
    c = Cluster(stores=1, apart=True, meters=meters, flags="--late-window 90s --hot-retention 100s --cold-bucket 5s --replicas 1 --partitions 1 --autopilot=false")
    values, began = [str(random.random()) for _ in range(50000)], now()
    for i in range(400):
        v = random.choices(values, k=15000)
        assert c.send("".join(f"r,meter={m} voltage={a},load={b},temperature={d} {began + i}\n" for m, a, b, d in zip(meters, v, v[5000:], v[10000:])))[0] == 204
    url = f"http://{c.cold.ip}:7086/backups"
    code, out = c.cli(f"backup --to {url}")
    assert code == 0, out
    for n in c.nodes:
        n.kill()
    size = sum(map(os.path.getsize, glob.glob(c.cold.dir + "/backups/**", recursive=True)))
    new = Cluster(stores=1, apart=True, net=2, start=False, meters=meters)
    store = new.stores[0]
    os.mkdir(store.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(size * (1.8 if TRIGGER else 4))}", "tmpfs", store.dir], check=True)
    for n in [new.cold, *new.nodes]:
        n.start()
    code, out = new.cli(f"restore --from {url} --stores 1 --cold-url {new.cold_url} --timeout 60s")
    assert code == 0, out
    held = soon(lambda: time.sleep(2) or not new.status()["problems"] and shutil.disk_usage(store.dir).used < size, 200)
    return held, f"{shutil.disk_usage(store.dir).free >> 20} MiB are free, a write gets {new.write()[1]}, and status has {[p['kind'] for p in new.status()['problems']]}"


run(case)
