#!/usr/bin/env python3
"""With --max-future 2h, one imported row from a meter whose clock is an hour fast keeps every later late reading and delete
of its group, of any meter, out of the change feed for that hour. The answers are complete. The late window is short only to save time.
TRIGGER=0 writes the same row, and does not import it."""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s --max-future 2h")
    began = now()
    assert c.write(meters=["a02"])[0] == 1
    row = f"r,meter=a00 voltage=1 {now() + 3600 * S}\n"
    code, out = c.cli(("import" if TRIGGER else "write") + " --precision ns -", stdin=row)
    assert code == 0, out
    assert c.write(meters=["a01"], at=now() - 7200 * S)[0] == 1
    code, out = c.cli("delete --meter a02 --yes --to " + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1)))
    assert code == 0, out
    until = now() + 15 * S
    feed = lambda: c.get("/v1/changes", prefix="a0", from_=began - 5 * S)[1]
    assert soon(lambda: feed().get("to", 0) > until, 60)
    a = feed()
    assert a["complete"]
    late, reread = [r for r in a["rows"] if r["meter"] == "a01"], a["reread"]
    return bool(late and reread), f"the feed, complete to 15 s after both were acknowledged, has {len(late)} of 1 late readings and {len(reread)} of 1 deletes"


run(case)
