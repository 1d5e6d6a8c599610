#!/usr/bin/env python3
"""The objects of a drill that has ended keep a delete `purging`, until they expire or an operator removes them.

Steps: copies of a stopped cluster's disks run at other addresses until its points have gone cold there (the trigger). The original
starts again, and a meter is deleted.
Expected: the delete is `done` once the wait for rivals is over.
Got: it waits for an object that is "kept for a drill".
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 3s --hot-retention 12s --cold-bucket 2s --cold-retention 4m --partitions 1 --autopilot=false")
    c.load(3)
    for n in c.nodes:
        n.kill()
    if TRIGGER:
        drill = Cluster(net=2, cold=c.cold, start=False)
        for old, n in zip(c.nodes, drill.nodes):
            subprocess.run(["cp", "-a", old.dir, n.dir], check=True)
            n.start()
        assert soon(lambda: all("end" in r for r in drill.read()[2].get("rows", [{}])), 60), "nothing went cold"
        for n in drill.nodes:
            n.kill()
    for n in c.nodes:
        n.start()
    assert soon(lambda: c.cli("delete --yes --meter a01")[0] == 0, 40)
    done = soon(lambda: c.get("/v1/edits")[1]["edits"][0]["state"] == "done", 130)
    return done, f"the delete is {c.get('/v1/edits')[1]['edits'][0]}"


run(case)
