#!/usr/bin/env python3
"""Reads lack points that only an absent store has, and say `unverified`. A backup is made then, and restored.

The restored cluster lacks those points too, and must say so. With TRIGGER=0 no store is absent, and it has them all.
"""
from _doubts import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--autopilot=false")
    others = [n for n in c.nodes if n is not c.stores[0]]
    c.load(2)
    cut(c.stores, [c.cold])  # so that no manifest tells of the later writes
    snapshot(others)
    c.load(3)
    end = now()
    power_cut(c.nodes)
    heal()
    for n in others * TRIGGER:
        n.put_back()
    running = others if TRIGGER else c.nodes
    for n in running:
        n.start()
    wrong, kinds, _ = watch(c, end, 1, 30, lambda answer: "complete" in answer)
    assert not wrong and ("unverified" in kinds) == TRIGGER, (wrong, kinds)
    backups = f"http://{c.cold.ip}:7086/backups"
    code, out = c.cli(f"backup --to {backups}")
    assert code == 0, out
    power_cut(running)
    new = Cluster(net=2, form=False)
    new.acked = c.acked
    code, out = new.cli(f"restore --from {backups} --stores 3 --cold-url {new.cold_url} --timeout 90s")
    assert code == 0, out
    wrong, kinds, last = watch(new, end, 1, 30, lambda answer: "complete" in answer)
    assert "complete" in last, last
    return not wrong, f"the restored cluster lacks {wrong} of {len(c.acked)} points in silence; the doubts are {sorted(kinds)}"


run(case)
