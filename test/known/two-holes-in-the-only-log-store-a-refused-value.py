#!/usr/bin/env python3
"""The only log loses an acknowledged write, and the record that a later value for its points was refused. That value is then served.

Promise: a refused line is not stored by that request. The read does name that time under `lost`.
TRIGGER=0 leaves the record whole.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=1, apart=True, flags="--replicas 1 --partitions 1 --autopilot=false")
    store, at = c.stores[0], now()
    c.load(1)
    log = max(glob.glob(store.dir + "/wal/*"), key=os.path.getmtime)

    def end() -> int:
        with open(log, "rb") as f:
            return len(f.read().rstrip(b"\0"))

    def send(value: int) -> int:
        return c.send("".join(f"r,meter={m} voltage={value} {at}\n" for m in METERS))[0]

    assert send(111) == 204
    holes = [end() - 200]
    c.load(1)
    assert send(222) == 422
    holes += [end() - 100] * TRIGGER
    c.load(1)
    store.kill()
    with open(log, "r+b") as f:
        for offset in holes:
            f.seek(offset)
            f.write(b"damaged!")
    store.start()
    assert soon(lambda: c.read()[2].get("rows"), 40)
    time.sleep(5)
    refused = sum(row.get("voltage") == 222 for row in c.read()[2]["rows"])
    return refused == 0, f"a read has {refused} refused values"


run(case)
