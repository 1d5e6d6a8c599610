#!/usr/bin/env python3
"""Control is recovered from a store that missed a longer hot retention. Once that order is taken, no point may go cold by the old one.

TRIGGER=0 stops that store after the order, so `recover` asks nothing.
"""
import time
from rig import TRIGGER, run
from _recovery import asked, calm, leave_first_store, recover_without, with_spare_router

METERS = [f"{a}{i:02}" for a in "abcdefghij" for i in range(3)]


def case() -> tuple[bool, str]:
    c = with_spare_router("--late-window 4s --hot-retention 30s --cold-bucket 2s --cold-retention 2h", meters=METERS)
    s1 = c.stores[0]
    c.load(2)

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    code, out = c.cli("settings --hot-retention 1h")
    assert code == 0, out
    c.load(4)
    if not TRIGGER:
        s1.kill()
    c.load(36)
    assert not any("end" in row for row in c.read()[2]["rows"])

    lost = leave_first_store(c)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered and asked(out) == TRIGGER, out
    c.cli("accept-clocks")
    time.sleep(5)
    for n in lost:
        n.start()
    calm(c, 90)
    time.sleep(10)
    rows = c.read()[2].get("rows", [])
    summarized = sum(row["count"] for row in rows if "end" in row)
    retention = next(line.split()[-1] for line in c.cli("settings")[1].splitlines() if line.startswith("hot-retention"))
    return not summarized, f"The hot retention is {retention}. {summarized} of {len(c.acked)} points, none 3 minutes old, are only summaries. Health {c.status().get('health')}."


run(case)
