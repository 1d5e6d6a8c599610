#!/usr/bin/env python3
"""One page of a block is damaged on every store, and the sound pages after it are not served either.

Promise: The hot points that any copy holds are served again.
Steps: there is no cold store. Every store stops, and 16 bytes near the start of its largest block are zeroed (the trigger).
Expected: all but about a page of its points are read. Got: nearly none are. They are declared, and stay in the copies.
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
    for s in c.stores if TRIGGER else []:
        name = max(glob.glob(s.dir + "/groups/*/block-*"), key=os.path.getsize)
        with open(name, "r+b") as f:
            f.seek(os.path.getsize(name) // 10)
            f.write(b"\0" * 16)
    for s in c.stores:
        s.start()

    def served() -> int:
        return len(c.read(at, at + 1, prefix="x")[2].get("rows", []))

    return soon(lambda: served() > POINTS * 0.8, 60), f"{served()} of {POINTS} points are read"


run(case)
