#!/usr/bin/env python3
"""Two disks go back to just before a write. The third is sound, and runs whenever a client calls. The write is still lost in silence.

The autopilot is off only so that the write goes to one group.
 1. Some points are acknowledged with the value 111, and all nodes lose power.
 2. Two stores return on disks from just before that write. (TRIGGER=0: only one does.)
 3. All nodes start together. The sound store stalls for 1.5 s as it starts, and then runs.
 4. Only then a client reads the points, and sends them again with the value 222.
Expected: 111, or a declared loss. Got: a complete answer lacks them, 222 is acknowledged and stands, and status has no loss.
It is a race, so there are up to 12 tries.
Cause: the third's last entries count as never committed (internal/replication/quarantine/account.go), and nothing waits for their salvage.
"""
from _proof import *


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
    answers: list[int | None] = []
    soon(lambda: answers.append(missing(c, at + 1)) or answers[-1] is not None, 8)
    code = send(c, at, 222)
    time.sleep(10 if answers[-1] or code == 204 else 1)
    answer = c.read(at, at + 1)[2]
    values = sorted({r["voltage"] for r in answer.get("rows", [])})
    seen = f"in try {net}, a complete answer lacked {answers[-1]} points; 222 got {code}; then the values are {values}, "
    seen += f"complete: {answer.get('complete')}, and the problems {problems(c)}"
    power_cut([*c.nodes, c.cold])
    return not answers[-1] and (values == [111] or not answer.get("complete")), seen


def case() -> tuple[bool, str]:
    for net in range(1, 13):
        held, seen = attempt(net)
        if not held:
            break
    return held, seen


run(case)
