#!/usr/bin/env python3
"""A retired store that starts on an older copy of its disk is `up` again, unasked.

Promise: `retire` moves every replica off a node for good, and only an empty `--dir` brings the host back (commands.md, deployment.md).
Steps: s4 is retired and stopped. It is started again on a copy of its folder from a few seconds earlier (the trigger), or on its own.
Expected: it stays `retired`.
Got: `up`. Its old disk got a new identity, which control takes for an empty one.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, apart=True)
    store = c.by("s4")
    c.load(3)
    snapshot([store])
    c.load(3)
    assert c.cli("retire s4 --wait 60s")[0] == 0
    store.kill()
    if TRIGGER:
        store.put_back()
    store.start()
    c.load(15)
    state = next(n["state"] for n in c.status()["nodes"] if n["name"] == "s4")
    return state == "retired", f"s4 is {state}"


run(case)
