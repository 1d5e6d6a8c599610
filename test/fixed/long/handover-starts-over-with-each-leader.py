#!/usr/bin/env python3
"""The cold store takes 1.5 s for each request, and a group's leader is restarted every 14 s.

Its points should be cold within 150 s. A new leader takes a smaller piece than the last, so that even one that does not last makes progress.
It must settle the names of the last leader's upload beside that, or it has no time for the smallest piece.
TRIGGER=0 restarts no leader.
"""
import glob
import random

from rig import *

IDS = [f"m{i:04}" for i in range(1000)]
ROUNDS = 800


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=IDS, flags="--late-window 45s --hot-retention 48s --cold-bucket 1ms --cold-retention 1h --partitions 1 --autopilot=false")
    start = now() // (8 * S) * 8 * S - 8 * S
    values = [",".join(f"{f}={random.random()!r}" for f in ("voltage", "load", "temperature")) for _ in range(ROUNDS)]
    for first in range(0, len(IDS), 25):
        lines = "".join(f"r,meter={m} {v} {start + i * S // 100}\n" for m in IDS[first:first + 25] for i, v in enumerate(values))
        assert soon(lambda: c.send(lines)[0] == 204, 20)
    time.sleep(max(0.0, (start + 58 * S - now()) / S))
    c.cold.kill()
    c.cold.start("--delay", "1500ms")

    def is_cold() -> bool:
        rows = c.get("/v1/readings", meter=IDS[0], from_=start, to=start + 8 * S)[1].get("rows")
        return bool(rows) and "end" in rows[0]

    assert not is_cold()
    time.sleep(4)
    began, cold, restarts = time.time(), False, 0
    while not cold and time.time() - began < 150:
        cold = soon(is_cold, 14)
        leader = c.partitions()[0]["leader"]
        if TRIGGER and leader and not cold:
            c.by(leader).kill(signal.SIGTERM)
            c.by(leader).start()
            restarts += 1
    begun = len(glob.glob(f"{c.cold.dir}/wattshed/*/*/*.sum.000000"))
    return cold, f"{'cold' if cold else 'still hot'} after {time.time() - began:.0f} s and {restarts} restarts, with {begun} segments begun"


run(case)
