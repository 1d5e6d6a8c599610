#!/usr/bin/env python3
"""With one replica, a block's index is damaged, and the store starts 15 s before the cold store that has the block's copy.

Expected: the block is fetched from there. Got: the group is given up, and a loss stays declared. TRIGGER=0 keeps the cold store up.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--replicas 1 --late-window 12s --hot-retention 400s --cold-bucket 2s --partitions 1 --autopilot=false")
    c.load(32)
    partition = c.partitions()[0]
    store = c.by(partition["leader"])
    store.kill(signal.SIGTERM)
    with open(sorted(glob.glob(f"{store.dir}/groups/{partition['group']}/block-*"))[0], "r+b") as f:
        f.seek(-12, 2)
        byte = f.read(1)[0]
        f.seek(-1, 1)
        f.write(bytes([byte ^ 1]))
    if TRIGGER:
        c.cold.kill(signal.SIGTERM)
    store.start()
    time.sleep(15)
    if TRIGGER:
        c.cold.start()
    whole = soon(lambda: c.read()[0] == len(c.acked), 90)
    _, code, answer = c.read()
    return whole, f"{len(answer.get('rows', []))} rows of {len(c.acked)}, {code}, lost {answer.get('lost')}, {store.log('replica aside')} {store.log('mended')}"


run(case)
