#!/usr/bin/env python3
"""Other programs take most of one store's core. It must not keep leading while collectors that flush every 50 ms fall seconds behind.

Steps: three one-core stores are about 60% busy. Three programs spin on one store's core for 30 s (the trigger).
Expected: nothing is refused, and no batch waits over 4 s from when it is due.
PACE=real has meters report every 15 s, and collectors flush every second. PACE=batches sends scattered ids, 5,000 at a time.
It needs 6 CPUs and 4 GB of memory, or 8 GB at the real pace.
"""
from _load import *

LOAD = {"fast": Load(0.75), "real": Load(15), "batches": Load(0.75, ["--scattered", "--batch", "5000"])}[os.environ.get("PACE", "fast")]


def case() -> tuple[bool, str]:
    site, at = Site(LOAD, calibrate(LOAD, env("SHARE", 0.6), small=True), small=True), 30 if LOAD.interval > 1 else 20
    site.begin(at + 40)
    site.until(at)
    thieves = steal(site.cpu[site.stores[2]], 3 * TRIGGER)
    site.until(at + 30)
    for p in thieves:
        p.kill()
    report = site.finish()
    site.require_slack(at - 12, at - 1)
    longest = max(w["max_ms"] for w in report["writes"]["windows"][at // 10:]) / 1000 if report else float("inf")
    faults = site.faults(at, at + 40) + [f"a batch waited {longest:.1f} s"] * (longest > 4)
    return not faults and not site.wrong, f"{len(site.elections(at, at + 30))} leads moved; " + site.summary(at - 12, at - 1, faults)


run(case)
