#!/usr/bin/env python3
"""Two disks go back to just before a write. The third is sound, and stalls as it starts. The write must not be lost in silence.

The autopilot is off only so that the write goes to one group.
 1. Some points are acknowledged with the value 111, and all nodes lose power.
 2. Two stores return on disks from just before that write. (TRIGGER=0: only one does, and no doubt may show.)
 3. All nodes start together. The sound store stalls for 1.5 s as it starts, and then runs.
 4. A client sends the points again with the value 222, and reads them.
Expected: 111 stands, or is disputed and can be chosen. It is a race, so there are twelve tries.
"""
from _doubts import *


def attempt(net: int) -> tuple[bool, str]:
    c = Cluster(net=net, flags="--autopilot=false")
    c.load(1)
    first = c.partitions()[0]
    c.meters, sound = [m for m in METERS if m < first["end"]], c.by(first["leader"])
    time.sleep(1)
    snapshot(c.stores)
    at = now()
    assert send(c, at, 111) == 204
    power_cut(c.nodes)
    for n in [n for n in c.stores if n is not sound][: 1 + TRIGGER]:
        n.put_back()
    for n in c.nodes:
        n.start()
    time.sleep([0.02, 0.05, 0.1, 0.15][net % 4])
    sound.pause()
    time.sleep(1.5)
    sound.resume()
    c.acked = {p for p in c.acked if p[1] == at}
    soon(lambda: send(c, at, 222) in (204, 422), 10)
    wrong, kinds, _ = watch(c, at + 1, 111, 2, lambda _: False)
    held, seen = first_value_or_dispute(c, at)
    power_cut([*c.nodes, c.cold])
    return held and not wrong and (TRIGGER or not kinds), f"in try {net}, {wrong} points were wrong in silence, and the doubts were {sorted(kinds)}; {seen}"


def case() -> tuple[bool, str]:
    for net in range(1, 13):
        held, seen = attempt(net)
        if not held:
            break
    return held, seen


run(case)
