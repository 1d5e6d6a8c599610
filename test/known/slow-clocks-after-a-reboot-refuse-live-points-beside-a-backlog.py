#!/usr/bin/env python3
"""All machines are off for 20 s, and come back with clocks that are slow by about as much. Those have been steady for an hour, or for
8 s with these retentions. Most meters then deliver readings from the outage, and the live points of the others are refused as `future`.

A reboot breaks the count of time that control keeps in its file `stopwatch`, so the script removes that. TRIGGER=0 sends no old readings.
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
        n.start("--clock-offset", "-18s")
    time.sleep(16)
    if TRIGGER:
        c.write(meters=c.meters[10:], at=now() - 19 * S)
    _, code, answer = c.write(meters=c.meters[:10])
    assert code in (204, 422, 503), answer
    return code != 422, f"a live write gets {code} {[r['reason'] for r in answer.get('refused', [])]}"


run(case)
