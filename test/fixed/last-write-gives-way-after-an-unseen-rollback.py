#!/usr/bin/env python3
"""The only copy of a last write returns after its points have been given other values. Both are kept, and an operator chooses.

Steps: three stores acknowledge one request. They and the router stop at once. s2 and s3 both return on disks from just before it,
and go on. The same points are sent with other values (the trigger). s1 returns whole.
Expected: no answer lacks a first value in silence, and `wattshed disputes` brings them back. Without the trigger nothing is disputed.
"""
from _doubts import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--autopilot=false")
    s1, s2, s3 = c.stores
    c.load(2)
    cut(c.stores, [c.cold])  # so that no manifest tells of the write
    time.sleep(1)
    snapshot([s2, s3])
    c.acked, at = set(), now()
    assert send(c, at, 111) == 204
    power_cut([s1, s2, s3, c.r])
    s2.put_back(), s3.put_back()
    heal()
    for n in (s2, s3, c.r):
        n.start()
    # In some runs the router's disk shows the rollback, and the stores wait for s1.
    wrong, _, answer = watch(c, at + 1, 111, 20, lambda answer: answer.get("complete"))
    if TRIGGER and answer.get("complete"):
        soon(lambda: send(c, at, 222) == 204, 10)
    s1.start()
    later, kinds, _ = watch(c, at + 1, 111, 8, lambda _: False)
    held, seen = first_value_or_dispute(c, at)
    return held and not wrong and not later and (TRIGGER or "disputed" not in kinds), f"up to {max(wrong, later)} points were wrong in silence; {seen}"


run(case)
