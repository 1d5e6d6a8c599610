#!/usr/bin/env python3
"""Where the cluster cannot tell whether an answer is right, the answer lists that span under `doubts`, and has a warning.

One store is away, and the other two restart, so hot time is unverified. /v1/history must list the doubts that /v1/readings lists.
With TRIGGER=0 the third store stays up, and neither has any.
"""
from _siblings import *


def case() -> tuple[bool, str]:
    c, start = Cluster(apart=True, flags="--autopilot=false"), now()
    c.load(2)
    end = now()
    if TRIGGER:
        c.stores[0].kill()
        time.sleep(2)
        c.load(2)
        for n in c.stores[1:]:
            n.kill()
        for n in c.stores[1:]:
            n.start()
        assert soon(lambda: "doubts" in c.read(start, end)[2], 40)
    read, history = (c.get(path, prefix="", from_=start, to=end)[1] for path in ("/v1/readings", "/v1/history"))
    assert history.get("complete"), history
    return bool(read.get("doubts")) == bool(history.get("doubts")), (
        f"readings lists {len(read.get('doubts', []))} doubts, and history {len(history.get('doubts', []))}, with the warnings {history.get('warnings')}")


run(case)
