#!/usr/bin/env python3
"""The only copy of a last write returns after its points have been given other values. It is dropped, and no loss is declared.

Promise: The first value stands, and no last copy is deleted.
Steps: three stores acknowledge one request. They and the router stop at once. s2 and s3 both return on disks from just before it,
and go on. The same points are sent with other values (the trigger). s1 returns whole.
Expected: the first values are read, or a loss is declared. Got: neither, since they look like a write that never had a majority.
It is a race: in some runs the rollback is noticed.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--autopilot=false")
    s1, s2, s3 = c.stores
    c.load(2)
    cut(c.stores, [c.cold])  # so that no manifest tells of the write
    time.sleep(1)
    snapshot([s2, s3])
    at = now()

    def send(value: int) -> int:
        return c.send("".join(f"r,meter={m} voltage={value} {at}\n" for m in METERS))[0]

    assert send(111) == 204
    for n in (s1, s2, s3, c.r):
        n.kill()
    s2.put_back(), s3.put_back()
    heal()
    for n in (s2, s3, c.r):
        n.start()
    assert soon(lambda: c.read()[0] is not None, 60), "the rollback was noticed"
    if TRIGGER:
        assert soon(lambda: send(222) == 204, 20), "the rollback was noticed"
    s1.start()

    def first() -> int:
        return sum(row.get("voltage") == 111 and row["time"] == at for row in c.read()[2].get("rows", []))

    held = soon(lambda: first() == len(METERS) or c.read()[2].get("lost"), 30)
    return held, f"a read has {first()} of {len(METERS)} first values"


run(case)
