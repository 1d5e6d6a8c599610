#!/usr/bin/env python3
"""When a zone returns after a cut of 15 s, bringing it up to date must leave the other stores time for live writes.

Promise: one failed or cut-off node refuses no write.
Steps: three one-core stores in three zones are about 65% busy, near the 60% that docs/sizing.md advises. One zone is cut off for 15 s
(the trigger). Only the routers of the two other zones are judged.
Expected: they refuse no write, and answer each write in 4 s and each read in 5 s.
It needs 6 CPUs and 7 GB of memory.
"""
from _load import *

LOAD = Load(0.75, ["--scattered", "--batch", "5000"])


def case() -> tuple[bool, str]:
    site = Site(LOAD, calibrate(LOAD, env("SHARE", 0.66), small=True), small=True)
    zone = [n for n in site.nodes if site.zone[n] == "z2"]
    site.begin(70)
    site.until(25)
    if TRIGGER:
        cut(zone, [n for n in site.nodes if n not in zone])
        site.until(40)
        heal()
    site.finish()
    site.require_slack(5, 15)
    faults = site.faults(25, 70, skip=("r3",))
    return not faults and not site.wrong, site.summary(5, 15, faults)


run(case)
