#!/usr/bin/env python3
"""With one replica, a store with a damaged file that the cold store lacks does not finish retiring. Its group serves meanwhile.

Promise: A retired node's disk can go.
Steps: the cold store is down, so no block has a copy. Flip a bit in a block (the trigger), and retire its store.
Expected: the store is retired within a minute. Got: its successor cannot copy that block, and it stays retiring.
"""
import glob

from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--replicas 1 --late-window 6s --hot-retention 1d")
    c.cold.kill()
    c.load(25, 0.05)
    partition = c.partitions()[0]
    store = c.by(partition["leader"])
    if TRIGGER:
        with open(min(glob.glob(f"{store.dir}/groups/{partition['group']}/block-*"), key=os.path.getmtime), "r+b") as f:
            byte = f.read(41)[40]
            f.seek(40)
            f.write(bytes([byte ^ 1]))
        assert soon(lambda: c.write() and store.log("found damage"), 40)
    assert c.cli(f"retire {store.name}")[0] == 0

    def state() -> str:
        return next(n["state"] for n in c.status()["nodes"] if n["name"] == store.name)

    return soon(lambda: state() == "retired", 60), f"the store is {state()}, and a write gives {c.write()[1]}"


run(case)
