#!/usr/bin/env python3
"""After all nodes were down for a short time, the senders never catch up, at a load that the cluster carried with slack.

Promise: the cluster settles by itself. The wait for the log's replay is excepted, and is not judged.
Steps: three one-core stores are about 60% busy. All nodes are killed (the trigger), and started again 20 s later. The fleet goes on,
and sends its oldest points first. A few fresh points come beside them.
Expected: the fleet's delay shrinks.
Got: see journal/bugs/senders-that-are-behind-never-catch-up.md, which has the causes that are fixed and what is left.
It needs 6 CPUs and 7 GB of memory.
"""
from _load import *

LOAD, OUTAGE = Load(0.75, ["--scattered", "--batch", "5000"]), int(env("OUTAGE", 20))
OPTIONS = {"small": True, "settings": os.environ.get("SETTINGS", "")}


def case() -> tuple[bool, str]:
    site = Site(LOAD, calibrate(LOAD, env("SHARE", 0.62), **OPTIONS), **OPTIONS)
    site.begin(15 + OUTAGE + 50)
    site.until(15)
    if TRIGGER:
        for act in (Node.pause, Node.kill):  # so that none sees another die
            for n in site.nodes:
                act(n)
        site.until(15 + OUTAGE)
        site.launch(site.nodes)
    site.finish()
    site.require_slack(4, 14)
    early, last = (at - sum(s.stored for s in site.seconds if s.at < at + 0.5) / site.rate for at in (OUTAGE + 30, OUTAGE + 65))
    faults = ["the senders do not catch up"] * (last > max(5, 0.85 * early))
    lag = f"the senders were {early:.0f} s behind 15 s after the start, and {last:.0f} s behind 35 s later; "
    return not faults and not site.wrong, lag + site.summary(4, 14, faults)


run(case)
