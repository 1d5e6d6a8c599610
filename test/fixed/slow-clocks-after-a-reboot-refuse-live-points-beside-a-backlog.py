#!/usr/bin/env python3
"""All machines are off for 20 s, and come back with clocks that are slow by about as much. Those have been steady for an hour, or for
8 s with these retentions. Most meters then deliver readings from the outage, and the live points of the others must stay retryable.
They are stored once the clocks are mended, and after `accept-clocks` a point from the future is refused for good again.

A reboot breaks the count of time that control keeps in its file `stopwatch`, so the script removes that. TRIGGER=0 leaves the clocks right,
and no point is then refused.
"""
import pathlib
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 4s --cold-bucket 2s")
    c.load(2)
    for n in c.nodes:
        n.kill()
    for stopwatch in list(pathlib.Path(c.dir).rglob("stopwatch")):
        stopwatch.unlink()
    time.sleep(20)
    for n in c.nodes:
        n.start(*["--clock-offset", "-18s"] * TRIGGER)
    time.sleep(16)
    c.write(meters=c.meters[10:], at=now() - 19 * S * TRIGGER)
    at = now()
    _, code, answer = c.write(meters=c.meters[:10], at=at)
    flagged = soon(lambda: "scheme_unsure" in str(c.status()["problems"]), 3)
    if (code, flagged) != ((503, True) if TRIGGER else (204, False)):
        return False, f"a live write gets {code} {answer}, and status has {c.status()['problems']}"
    for n in c.nodes * TRIGGER:
        n.kill()
        n.start()
    assert soon(lambda: c.cli("accept-clocks")[0] == 0, 20)
    stored = soon(lambda: c.write()[1] == 204, 20)
    final = soon(lambda: c.write(at=now() + 3600 * S)[1] == 422, 10)
    return stored and final, f"with accepted clocks, live points are stored: {stored}, and future ones refused for good: {final}"


run(case)
