#!/usr/bin/env python3
"""After all stores were short of CPU for 35 s, they take far more memory than they have, with fewer meters than their limit.

Promise: the meter limit keeps a store within its memory, "counting the meters of its resting replicas".
Steps: three one-core stores have 1 GiB each, by GOMEMLIMIT. The fleet reports every 15 s, and fills 95% of the meter limit that the
stores publish. They are about 20% busy. Other programs take all three cores for 35 s (the trigger), and then end.
Expected: no store's anonymous resident memory passes 1 GiB, at which a container would kill it. 30 s after the shortage, all is served.
Got, before the fix: up to 1,184 MiB. journal/outage-gaps.md has the causes.
It needs 6 CPUs and 11 GB of memory.
"""
from _load import *

LOAD, LIMIT = Load(15, ["--scattered", "--batch", "5000"]), {"GOMEMLIMIT": "1GiB"}


def case() -> tuple[bool, str]:
    empty = Site(LOAD, 1000, store_env=LIMIT, net=2)
    assert soon(lambda: empty.metrics(empty.stores[0]).get("wattshed_meter_limit_bytes"), 10), "no limit is published"
    room = empty.metrics(empty.stores[0])["wattshed_meter_limit_bytes"]
    empty.end()
    meters = 0.95 * room / 60 * 3 / 2  # a meter takes 40 bytes and its id, on two stores of three
    say(f"the limit is {room / 2**20:.0f} MiB a store, so the fleet has {meters / 1e6:.1f} M meters")
    site = Site(LOAD, meters / LOAD.interval, store_env=LIMIT)
    site.begin(110)
    site.until(25)
    # They leave each store about a quarter of what it needs.
    programs = round(4 / mean(site.busy(17, 24)))
    thieves = [p for cpu in site.cpu.values() for p in steal(cpu, programs * TRIGGER)]
    site.until(60)
    for p in thieves:
        p.kill()
    site.until(100)
    resting = [int(site.metrics(n).get("wattshed_replicas_resting", -1)) for n in site.stores]
    say("points of new meters refused:", [int(site.metrics(n).get("wattshed_new_meter_points_refused_total", -1)) for n in site.stores])
    site.finish()
    site.require_slack(17, 24)
    peak = [max(store) for store in zip(*(s.memory for s in site.seconds))]
    faults = site.faults(90, 109) + ["a store passed its 1024 MiB"] * (max(peak) > 1024)
    return not faults and not site.wrong, f"peaks of {peak} MiB, and {site.seconds[-1].memory} at the end, with {resting} replicas resting; " + site.summary(17, 24, faults)


run(case)
