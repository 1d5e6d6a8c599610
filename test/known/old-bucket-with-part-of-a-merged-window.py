#!/usr/bin/env python3
"""The bucket is put back to a copy that has only the first part of what was later merged. That part must be read again.

TRIGGER=0 takes the copy once all is cold.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 400s --autopilot=false")
    soon(lambda: time.time() % 40 < 1, 41)  # a merged object spans 40 s
    early = now() // (2 * S) * 2 * S + 8 * S
    c.load(30)
    time.sleep(0 if TRIGGER else 17)
    want, (got, _, answer) = sum(t < early for _, t in c.acked), c.read(0, early)
    assert got == want and all("end" in row for row in answer["rows"]), "the first points are not cold"
    snapshot([c.cold])
    time.sleep(32 if TRIGGER else 15)
    for n in c.nodes + [c.cold]:
        n.kill(signal.SIGTERM)
    c.cold.put_back()
    for n in [c.cold] + c.nodes:
        n.start()
    held = soon(lambda: c.read(0, early)[0] == want, 60)
    got, code, answer = c.read(0, early)
    return held, f"{got} of {want} points; HTTP {code} {answer.get('message', '')[:150]}"


run(case)
