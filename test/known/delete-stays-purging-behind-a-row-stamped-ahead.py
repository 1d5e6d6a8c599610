#!/usr/bin/env python3
"""One imported row is stamped an hour ahead. A delete of another meter's late reading then says `purging` until that hour is cold.

Promise: erased values leave the disks as their time goes cold.
TRIGGER=0 writes the same row, and does not import it.
Cause: annexes go in order, and each stays until its own and all earlier timestamps are cold (internal/storage/catalog/annex.go).
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 4m --max-future 2h")
    code, out = c.cli(("import" if TRIGGER else "write") + " --precision ns -", stdin=f"r,meter=a00 voltage=1 {now() + 3600 * S}\n")
    assert code == 0, out
    assert c.write(meters=["a01"], at=now() - 7 * S)[0] == 1
    code, out = c.cli("delete --meter a01 --yes")
    assert code == 0, out
    state = lambda: next(e for e in c.get("/v1/edits")[1]["edits"] if e["kind"] == "delete")
    return soon(lambda: c.write(meters=["a02"]) and state()["state"] == "done", 75), f"the delete is {state()['state']}: {state().get('reason')}"


run(case)
