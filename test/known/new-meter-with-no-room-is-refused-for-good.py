#!/usr/bin/env python3
"""A new meter that finds no room for a quarter of the late window is refused for good.

Promise: a well-formed point is refused for good only for its age, for the future, or as a conflict.
Steps: the stores have little memory, and a sender invents ids until they are at their limit on meters. A collector
then sends 5,000 new meters whose points are half of the late window old (the trigger; without it, they are live).
Expected: each point is stored, or may be retried.
Got: most are `invalid`.
"""
from rig import *
import uuid


def invented(count: int, at: int) -> str:
    return "".join(f"r,meter={uuid.uuid4().hex * 3} voltage=1 {at}\n" for _ in range(count))


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    for n in [c.cold, *c.nodes]:
        n.start(env={"GOMEMLIMIT": "160MiB"} if n in c.stores else None)
    c.form("--late-window 10m")
    assert soon(lambda: "as many meters" in str(c.send(invented(20_000, now()))[1]), 150), "the stores did not fill"
    answer = c.send(invented(5000, now() - 300 * S * TRIGGER))[1]
    final = sum(len(r.get("lines", [])) for r in answer.get("refused", []) if not r["retryable"])
    return final == 0, f"{final} of 5000 points of new meters were refused for good"


run(case)
