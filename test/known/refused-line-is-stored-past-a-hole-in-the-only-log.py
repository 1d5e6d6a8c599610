#!/usr/bin/env python3
"""A group is recovered from a damaged log while the other copies are away, and stores a line that it had refused.

Promise: A refused line is not stored by that request.
Steps: values are acknowledged, and other values for the same points are refused as `conflict`. All stores stop, and s1's log is
damaged in the first batch. The groups are recovered from s1 alone (the trigger), and then s2 and s3 start.
Expected: the acknowledged values. Got: the refused ones, in a span that stays declared.
"""
import glob
import random

from rig import *

POINTS = 2000


def log_ends(store: Node) -> dict[str, int]:
    ends = {}
    for name in glob.glob(store.dir + "/wal/*.log"):
        with open(name, "rb") as f:
            ends[name] = len(f.read().rstrip(b"\0"))
    return ends


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--autopilot=false --late-window 5m")
    s1, s2, s3 = c.stores
    assert soon(lambda: c.write()[1] == 204, 30)
    # A checkpoint would make the damage harmless, so the batches follow one directly.
    group = c.get("/v1/partitions", meter="a00")[1]["partitions"][0]["group"]
    assert soon(lambda: glob.glob(f"{s1.dir}/groups/{group}/*run-*"), 60)
    time.sleep(2)
    began = now()

    def batch(low: int) -> int:
        return c.send("".join(f"r,meter=a00 voltage={low + random.random()} {began - i}\n" for i in range(POINTS)))[0]

    before = log_ends(s1)
    assert batch(230) == 204
    time.sleep(0.3)
    after = log_ends(s1)
    assert batch(666) == 422
    c.load(2)
    for s in c.stores:
        s.kill()
    name = max(after, key=lambda n: after[n] - before.get(n, 0))
    with open(name, "r+b") as f:
        f.seek((before.get(name, 0) + after[name]) // 2)
        f.write(bytes(16))
    s1.start()
    if TRIGGER:
        time.sleep(6)
        assert soon(lambda: c.cli("recover --group 1,2,3,4,5,6")[0] == 0, 30)
        assert soon(lambda: c.write()[1] == 204, 60)
    s2.start()
    s3.start()

    def acknowledged() -> int:
        rows = c.get("/v1/readings", meter="a00", from_=began - POINTS, to=began + 1)[1].get("rows", [])
        return sum(row["voltage"] < 600 for row in rows)

    return soon(lambda: acknowledged() == POINTS, 25), f"{acknowledged()} of {POINTS} acknowledged values are read"


run(case)
