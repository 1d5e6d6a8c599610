#!/usr/bin/env python3
"""The cold store is down, two of three disks are lost, and the survivor has one flipped bit in one block. The operator recovers.

Promises: after a lost majority, the hot points that any copy holds are served again.
Cause: NoCopy gives the survivor up, and the empty group takes no closed time from salvage until it has searched the bucket.
TRIGGER=0 flips no bit.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    flags = "--late-window 10s --hot-retention 1h --cold-bucket 2s --autopilot=false --partitions 1"
    c = Cluster(apart=True, flags=flags)
    c.cold.kill()
    c.load(10, 0.5)
    until, early = now(), len(c.acked)
    c.load(28, 0.5)
    survivor = c.by(c.partitions()[0]["leader"])
    for s in c.stores:
        s.kill()
        if s is not survivor:
            s.wipe()
    name = sorted(glob.glob(survivor.dir + "/groups/1/block-*"))[-2]
    assert int(os.path.basename(name).split("-")[1]) > until
    with open(name, "r+b") as f:
        byte = f.read(41)[40]
        f.seek(40)
        f.write(bytes([byte ^ TRIGGER]))
    for s in c.stores:
        s.start()
    time.sleep(8)
    assert soon(lambda: c.cli("recover --group " + ",".join(os.listdir(survivor.dir + "/groups")))[0] == 0, 20)
    c.load(20, 1)
    _, code, answer = c.read(to=until)
    rows = len(answer.get("rows", []))
    return rows == early, f"a read of undamaged blocks gives {code}, {rows} rows of {early}, complete {answer.get('complete')}"


run(case)
