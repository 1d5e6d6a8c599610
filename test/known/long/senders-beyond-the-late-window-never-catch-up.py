#!/usr/bin/env python3
"""Senders that deliver their oldest points first may never catch up, once they are further behind than the late window.

Goal: past its capacity the cluster goes on storing at that capacity, and recovers as soon as the load allows.
Steps: three one-core stores are about 40% busy, with a late window of 15 s. The whole fleet sends nothing for 20 s (the trigger), and
then its points in order.
Expected: it has caught up 40 s later, as it does with WINDOW=120.
Got: every point is now late, which costs several times as much, so the fleet falls further behind.
It needs 6 CPUs and 7 GB of memory.
"""
from _load import *
import signal

LOAD, STOPPED, RESUMED, END = Load(0.75, ["--scattered", "--batch", "5000", "--max-delay", "2s"]), 20, 40, 80


def case() -> tuple[bool, str]:
    site = Site(LOAD, calibrate(LOAD, env("SHARE", 0.4)), settings=f"--late-window {env('WINDOW', 15):.0f}s")
    site.begin(END)
    site.until(STOPPED)
    if TRIGGER:
        site.benches[0].send_signal(signal.SIGSTOP)
        site.until(RESUMED)
        site.benches[0].send_signal(signal.SIGCONT)
    site.finish()
    site.require_slack(5, STOPPED - 1)
    behind = END - sum(s.stored for s in site.seconds) / site.rate
    faults = [f"the fleet ended {behind:.0f} s behind"] * (behind > 5)
    return not faults and not site.wrong, site.summary(5, STOPPED - 1, faults)


run(case)
