#!/usr/bin/env python3
"""Copies of a cluster's disks from before a delete run on its bucket with no `--drill`.

Steps: the disks are copied while some points are hot. The original erases a meter, and the delete is `done`. The copies then run at other
addresses (the trigger), as a drill or the other side of a recovery may.
Expected: the copies add no points to the bucket, and their status says why.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 3s --hot-retention 12s --cold-bucket 2s --cold-retention 4m --partitions 1 --autopilot=false")
    c.load(2)
    snapshot(c.nodes)

    def state() -> str:
        return c.get("/v1/edits")[1]["edits"][0]["state"]

    def segments() -> set[str]:
        return set(glob.glob(c.cold.dir + "/**/*.000000", recursive=True))

    assert c.cli("delete --yes --meter a01")[0] == 0 and soon(lambda: state() == "done", 100)
    for n in c.nodes:  # The original may still merge summaries, which would pass for the copies' objects.
        n.pause()
    time.sleep(1)
    before, copy = segments(), Cluster(net=2, cold=c.cold, start=False)
    for old, n in zip(c.nodes * TRIGGER, copy.nodes):
        os.rename(old.dir + ".old", n.dir)
        n.start()
    is_cold = soon(lambda: any("end" in row for row in copy.read(prefix="a01")[2].get("rows", [])), 50 * TRIGGER)
    added = {name for name in segments() - before if os.path.getsize(name)}
    for n in c.nodes:
        n.resume()
    assert not TRIGGER or is_cold or "an order that it lacks" in str(copy.status()), copy.status()
    assert soon(lambda: c.read(prefix="a01")[0] is not None and c.get("/v1/edits")[0] == 200, 30), c.status()
    assert c.read(prefix="a01")[2]["rows"] == [], "the cluster's own reads show the meter"
    return not is_cold and not added, f"the copy has made the meter cold: {is_cold}; it has added {len(added)} objects, and the delete is {state()}"


run(case)
