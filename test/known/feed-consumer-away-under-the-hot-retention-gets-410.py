#!/usr/bin/env python3
"""A consumer of the change feed that is away for less than the hot retention loses its position.

Promise: "to a consumer that is away for less than the hot retention". No fault.

1. Form a cluster with a late window of 20 s and a hot retention of 40 s, and write live points.
2. Follow the feed up to its newest final time, and save `to`.
3. Stay away for 36 s. Ask from the saved position. The answer is a 410.

With TRIGGER=0 the consumer stays away for 10 s.
The script also passes if `init` refuses these settings.

Cause: the newest position is a late window and up to a floor step old (internal/data/cluster/floor.go). Time stays hot for that much
longer only if the late window is a minute or more, or under a ninth of the hot retention (internal/storage/cold/ages.go).
"""
from rig import *


def case() -> tuple[bool, str]:
    try:
        c = Cluster(flags="--late-window 20s --hot-retention 40s --cold-bucket 1s")
    except AssertionError as refusal:
        if "retention" not in str(refusal):
            raise
        return True, f"init refuses the settings: {refusal}"
    c.load(25, 0.5)
    code, answer = c.get("/v1/changes", prefix="", from_=now() - 30 * S)
    left = time.time()
    assert answer.get("complete"), (code, answer)
    position, cluster = answer["to"], answer["cluster"]
    c.load(36 if TRIGGER else 10, 0.5)
    code, answer = c.get("/v1/changes", prefix="", from_=position, cluster=cluster)
    away = time.time() - left
    assert away < 40, "the script was too slow"
    assert code == 410 or answer.get("complete"), (code, answer)
    return code != 410, f"after {away:.0f} s away, with a hot retention of 40 s, the feed answers {code} {answer.get('message', '')}"


run(case)
