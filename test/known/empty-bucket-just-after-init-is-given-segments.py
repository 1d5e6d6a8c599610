#!/usr/bin/env python3
"""An empty bucket that takes the place of the cluster's while `init` runs is marked, and is given segments.

Promise: a query that begins after the acknowledgment returns the point, in either tier.
Steps: the cold URL leads to an empty bucket from the moment that `init` first leaves its mark (the trigger; without it, from 15 s
later). Points are written and age, and the right bucket comes back.
Expected: the empty one is left alone, and all points are read.
Got: the cluster takes it for its own, and reads of the time that went cold there fail.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(form=False)
    right, empty, marked = c.cold, Node(c, "empty", ""), threading.Event()
    empty.start()
    assert soon(lambda: call(f"http://{empty.ip}:7086/wattshed", b"", method="PUT")[0] == 200, 10)

    def before(method: str, path: str) -> None:
        if marked.is_set():
            marked.clear()
            c.cold = empty
        if TRIGGER and method == "PUT" and "wattshed-cluster-" in path and not c.acked and c.cold is right:
            marked.set()

    c.cold_url = other_service(c, before) + "/wattshed"
    c.form(SHORT + " --autopilot=false")
    if not TRIGGER:
        time.sleep(15)
        c.cold = empty
    c.load(10)
    time.sleep(30)
    c.cold = right
    given = sum(len(files) for _, _, files in os.walk(empty.dir + "/wattshed"))
    time.sleep(5)
    held = soon(lambda: c.read()[0] == len(c.acked), 15)
    return held, f"the empty bucket has {given} objects, and a read gives {c.read()[0]} of {len(c.acked)} points, with status {c.read()[1]}"


run(case)
