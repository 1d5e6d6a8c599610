#!/usr/bin/env python3
"""All disks but one store's go back by some seconds, while that store is away. Reads lack those points, and must say `unverified`.

The disks and the bucket are the same as if the power had failed at the moment of the copies, so the cluster has to serve.
Once the store returns, the points must be back and the doubt gone. With TRIGGER=0 it starts with the others, and no doubt may show.
"""
from _doubts import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--autopilot=false")
    away = c.stores[0]
    others = [n for n in c.nodes if n is not away]
    c.load(2)
    cut(c.stores, [c.cold])  # so that no manifest tells of the later writes
    snapshot(others)
    c.load(3)
    end = now()
    power_cut(c.nodes)
    heal()
    for n in others:
        n.put_back()
    for n in others if TRIGGER else c.nodes:
        n.start()
    wrong, kinds, _ = watch(c, end, 1, 30, lambda answer: "complete" in answer)
    if TRIGGER:
        if kinds != {"unverified"} or "unverified" not in c.cli("query readings --meter a00 --from 1h --format csv")[1]:
            return False, f"without the store, the doubts are {kinds}"
        assert soon(lambda: "unverified" in problems(c), 15), problems(c)
        away.start()
    later, more, _ = watch(c, end, 1, 10, certain)
    heals(c, end)
    last = c.read(0, end)[2]
    later = max(later, silently_wrong(last, c.acked, 1))
    seen = f"answers lacked up to {max(wrong, later)} points in silence; the doubts were {sorted(kinds | more)}; the last is certain: {certain(last)}"
    return not wrong and not later and certain(last) and (TRIGGER or not kinds | more), seen


run(case)
