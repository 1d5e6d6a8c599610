#!/usr/bin/env python3
"""A sweep's DELETE that arrives after its store has died, and the bucket has been rolled back, removes the last copy of a cold segment.

Points go cold, and the bucket is copied. Segments are merged, and a sweep deletes a merge's input. That DELETE is slow on
its way, and the bucket is put back to the copy meanwhile. The copy lacks the merge, so the input is all that is left of
those points. It must still be in the bucket. TRIGGER=0 leaves the stores running, and the sweep then puts it back.
`wattshed cold-store` refuses such a DELETE, so a proxy takes out the header that other services ignore.
"""
import glob, threading
from rig import *


def case() -> tuple[bool, str]:
    armed, caught, go = set(), threading.Event(), threading.Event()

    def hold(method: str, path: str) -> None:
        name = path.split("?")[0]
        if method == "DELETE" and name in armed and not caught.is_set():
            caught.set()
            go.wait()
        elif caught.is_set():
            go.wait()
    c = Cluster(form=False)
    c.cold_url = other_service(c, hold) + "/wattshed"
    c.form("--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 4m --autopilot=false")
    c.load(22)
    snapshot([c.cold])
    armed |= {p[len(c.cold.dir + ".old"):] for p in glob.glob(c.cold.dir + ".old/wattshed/*/*/*.sum.*")}
    assert armed, "nothing has gone cold"
    assert soon(lambda: c.write() and caught.is_set(), 120), "no sweep came"
    for n in c.stores * TRIGGER:
        n.kill()
    c.cold.kill()
    c.cold.put_back()
    c.cold.start()
    assert soon(lambda: call(f"http://{c.cold.ip}:7086/")[0], 10)
    go.set()
    time.sleep(20)
    gone = [name for name in armed if not os.path.exists(c.cold.dir + name)]
    return not gone, f"{len(gone)} of the {len(armed)} segments that were put back are deleted: {gone[:2]}"


run(case)
