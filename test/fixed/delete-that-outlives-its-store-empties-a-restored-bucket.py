#!/usr/bin/env python3
"""A sweep's request arrives after its store has died, and after an older copy of the bucket has been put back under a new prefix.

Points go cold, and the bucket is copied. Segments are merged, and a sweep removes a merge's input, by a DELETE or by the PUT of a
blank. That request is slow on its way.
The operator puts the copy back as the manual says, where no old request names it. The copy lacks the merge, so the input is all
that is left of those points. It must stay, and they must be read. TRIGGER=0 leaves the stores running.
`wattshed cold-store` would refuse such a request in place too, so a proxy takes out the header that other services ignore.
"""
import glob, threading
from rig import *


def case() -> tuple[bool, str]:
    armed, caught, go = set(), [], threading.Event()

    def hold(method: str, path: str) -> None:
        name = path.split("?")[0]
        if method in ("DELETE", "PUT") and name in armed and not caught:
            caught.append(name)
            go.wait()

    def has_bytes(name: str) -> bool:
        try:
            return os.path.getsize(c.cold.dir + name) > 0
        except FileNotFoundError:
            return False

    c = Cluster(form=False)
    c.cold_url = other_service(c, hold) + "/wattshed"
    c.form("--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 4m --autopilot=false")
    start = now() // (2 * S) * 2 * S
    c.load(22)
    end = start + 4 * S
    want = sum(start <= at < end for _, at in c.acked)
    assert soon(lambda: all("end" in row for row in c.read(start, end)[2].get("rows", [{}])), 20), "nothing has gone cold"
    snapshot([c.cold])
    armed |= {p[len(c.cold.dir + ".old"):] for p in glob.glob(c.cold.dir + ".old/wattshed/*/*/*.sum.*")}
    assert soon(lambda: c.write() and caught, 120), "no sweep came"
    assert has_bytes(caught[0]), "the object was gone before the request"
    for n in c.stores * TRIGGER:
        n.kill()
    shutil.copytree(c.cold.dir + ".old/wattshed", c.cold.dir + "/wattshed/again")
    for n in c.stores * TRIGGER:
        n.start()
    assert soon(lambda: c.cli(f"settings --cold-url {c.cold_url}/again")[0] == 0, 20)
    go.set()
    assert soon(lambda: not has_bytes(caught[0]), 10), "the request destroyed nothing under the old prefix"
    served = soon(lambda: c.read(start, end)[0] == want, 40)
    return served, f"the first {want} points are read as {c.read(start, end)[0]}: {c.read(start, end)[2].get('message')}"


run(case)
