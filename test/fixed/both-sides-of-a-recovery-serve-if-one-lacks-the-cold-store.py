#!/usr/bin/env python3
"""`recover` gives up nodes that work on beyond a cut, where they cannot reach the cold store. Both sides must call their answers unverified.

Every point must be served with no doubt when the cut has healed, but for those that got a value on each side, which are disputed.
With TRIGGER=0 the cut heals and nobody recovers, so no answer may have a doubt.
"""
from _proof import *


def doubts(c: Cluster, end: int, via: Node) -> set[str] | None:
    """The kinds of doubt in a complete answer, or None if there is none."""
    answer = c.read(0, end, via)[2]
    return {d["kind"] for d in answer.get("doubts", [])} if answer.get("complete") else None


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, flags="--autopilot=false")
    (s1, s2, s3), (r1, r2) = c.stores, c.routers
    near, far = [s1, r1], [s2, s3, r2]
    c.load(2)
    cut(near, far)
    if TRIGGER:
        cut(far, [c.cold])
    time.sleep(6)
    if TRIGGER:
        assert soon(lambda: c.cli("recover --without s2,s3")[0] == 0, 60), "recover was refused"
        assert soon(lambda: c.write(r1)[1] == 204, 20), "the recovered side takes no write"
    assert soon(lambda: c.write(r2)[1] == 204, 20), "the far side takes no write"
    end = now()
    during = [doubts(c, end, r) for r in (c.routers if TRIGGER else [r2])]
    clash = TRIGGER and [send(c, end, 111, r2), send(c, end, 222, r1)] == [204, 204]
    heal()
    whole = soon(lambda: missing(c, end) == 0 and doubts(c, end, r1) == set(), 60)
    disputed = soon(lambda: doubts(c, end + 1, r1) == {"disputed"}, 30 * TRIGGER)
    held = disputed == clash == TRIGGER and all(kinds == ({"unverified"} if TRIGGER else set()) for kinds in during) and whole
    return held, f"the doubts were {during}; all is served in the end: {whole}; two values were taken: {clash}, and are disputed: {disputed}"


run(case)
