#!/usr/bin/env python3
"""The index at the end of a block is damaged on every store, and none of that block's sound pages is served.

Promise: the hot points that any copy holds are served again.
Steps: there is no cold store. Every store stops, and 16 bytes of the root index of its largest block are zeroed (the trigger;
without it, 16 bytes of a data page are).
Expected: all but about a page of its points are read.
Got: none of that block's are. They are declared lost, and stay in the copies.
"""
import glob
import random

from rig import *

POINTS = 200_000


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--cold-url= --late-window 6s --hot-retention 1h --partitions 1 --autopilot=false")
    assert soon(lambda: c.write()[1] == 204, 30)
    at = now()
    for first in range(0, POINTS, 50_000):
        assert c.send("".join(f"r,meter=x{i:06} voltage={random.random()} {at}\n" for i in range(first, first + 50_000)))[0] == 204
    c.load(25)
    for s in c.stores:
        s.kill()
    for s in c.stores:
        name = max(glob.glob(s.dir + "/groups/*/block-*"), key=os.path.getsize)
        with open(name, "r+b") as f:
            f.seek(os.path.getsize(name) - 90 if TRIGGER else os.path.getsize(name) // 10)
            f.write(b"\0" * 16)
        s.start()

    def served() -> int:
        return len(c.read(at, at + 1, prefix="x")[2].get("rows", []))

    held = soon(lambda: served() > POINTS * 0.8, 60)
    return held, f"{served()} of {POINTS} points are read, and {c.read(at, at + 1, prefix='x')[2].get('lost')} is called lost"


run(case)
