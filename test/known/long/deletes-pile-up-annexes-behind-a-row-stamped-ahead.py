#!/usr/bin/env python3
"""After one imported row that is stamped ahead, each delete leaves annexes that are not merged. At 256, a group refuses late points.

Promise: late points have the same outcomes as live ones. This stops at 48 annexes, far short of that. With TRIGGER=0 nothing is deleted.
"""
from rig import *
from _disks import iso


def case() -> tuple[bool, str]:
    c, counts = Cluster(flags="--partitions 1 --autopilot=false --late-window 2s --hot-retention 5s --cold-bucket 1s --cold-retention 20s --max-future 2h"), []
    code, out = c.cli("import --precision ns -", stdin=f"r,meter=a00 voltage=1 {now() + 3600 * S}\n")
    assert code == 0, out
    for deletes in range(8):
        for _ in range(14):
            at = now() - 3 * S
            assert c.write(meters=[f"b{deletes}"], at=at)[1] == 204
        if TRIGGER:
            code, out = c.cli(f"delete --yes --meter b{deletes} --from {iso(at)} --to {iso(at + 1000)}")
            assert code == 0, out
        c.load(9.5, 0.5)
        part = c.partitions()[0]
        counts.append(sum(f.startswith("annex") for f in os.listdir(f"{c.by(part['leader']).dir}/groups/{part['group']}")))
        if counts[-1] >= 48:
            break
    return counts[-1] < 48, f"the annexes after each round: {counts}"


run(case)
