#!/usr/bin/env python3
"""Ten seconds after all nodes have started again, live writes still wait over 250 ms.

Goal: a p99 under 250 ms in each 10 s from then on.
Steps: three one-core stores take 15 million meters, and are about 70% busy. All nodes are killed (the trigger), and started again
20 s later. The fleet sends its oldest points first, and a few live points come beside them.
Got: see journal/replay-after-a-stop.md. The live points queue behind the old ones that a group has in flight.
It needs 6 CPUs and 20 GB of memory.
"""
from _load import *

LOAD, KILLED, STARTED, END = Load(15, ["--scattered", "--batch", "5000"]), 50, 70, 100
WINDOW, GATE = 10, 0.25


def case() -> tuple[bool, str]:
    subprocess.run(["mount", "-o", "remount,size=14g", DIR], check=True)
    site = Site(LOAD, env("RATE", 1_000_000), small=True)
    site.begin(END)
    site.until(KILLED)
    if TRIGGER:
        for act in (Node.pause, Node.kill):  # so that none sees another die
            for n in site.nodes:
                act(n)
        site.until(STARTED)
        site.launch(site.nodes)
    site.finish()
    starts = range(STARTED + WINDOW, END, WINDOW)
    windows = [sorted(float("inf") if t.refusal else t.took for t in site.writes if at <= t.began < at + WINDOW) for at in starts]
    tails = [waits[int(0.99 * (len(waits) - 1))] for waits in windows]
    figures = ", ".join(f"{waits[len(waits) // 2] * 1000:.0f} and {tail * 1000:.0f}" for waits, tail in zip(windows, tails))
    faults = ["live writes miss the gate"] * (max(tails) > GATE)
    return not faults and not site.wrong, f"each window's p50 and p99 were {figures} ms; " + site.summary(4, KILLED - 1, faults)


run(case)
