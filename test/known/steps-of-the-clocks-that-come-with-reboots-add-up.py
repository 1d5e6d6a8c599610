#!/usr/bin/env python3
"""All machines reboot three times, and each time their clocks are 7 s further ahead. Cluster time follows them past its limit of 10 s.

A reboot breaks the count of time that control keeps in its file `stopwatch`, so the script removes that. TRIGGER=0 leaves it.
"""
import pathlib
import time
from rig import TRIGGER, Cluster, run


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 4s --cold-bucket 2s")
    c.load(2)
    for ahead in [7, 14, 21]:
        for n in c.nodes:
            n.kill()
        if TRIGGER:
            for stopwatch in list(pathlib.Path(c.dir).rglob("stopwatch")):
                stopwatch.unlink()
        for n in c.nodes:
            n.start("--clock-offset", f"{ahead}s")
        time.sleep(16)
    status = c.status()
    assert "health" in status, status
    # Status tells of any lag of over 10 s.
    lags = [p["message"] for p in status.get("problems") or [] if p["kind"] in ("time_lags", "clock")]
    return bool(lags), f"the clocks are 21 s ahead, and status says of them: {lags}"


run(case)
