#!/usr/bin/env python3
"""A gateway keeps a store's first upload, and all stores die. That request arrives once the meter's delete is `done`, and must get a 412.

No process remembers the attempt, so only its intent in the catalog shows the name. With TRIGGER=0 the gateway keeps nothing.
"""
import glob
from rig import *
from _disks import Front, iso


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    front, kept, died = Front(c), [], threading.Event()

    def judge(method: str, path: str, body: bytes, send: Callable) -> tuple | None:
        if method == "PUT" and ".sum." in path and not kept:
            kept.append((path, send))
            if TRIGGER:
                died.wait(30)
                return None
        return send()

    def done() -> bool:
        return any(e["kind"] == "delete" and e["state"] == "done" for e in call(c.r.url + "/v1/edits")[1].get("edits", []))

    front.judge = judge
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--late-window 4s --hot-retention 6s --cold-bucket 1s --cold-retention 3m")
    assert c.write(meters=["a01"])[0] == 1 and soon(lambda: kept, 40), "nothing has gone cold"
    path, send = kept[0]
    for n in c.stores * TRIGGER:
        n.kill()
    died.set()
    for n in c.stores * TRIGGER:
        n.start()
    delete = f"delete --meter a01 --to {iso(now() // S * S - 3 * S)} --yes"
    assert soon(lambda: c.cli(delete)[0] == 0, 30) and soon(done, 120)
    late = send()[0] if TRIGGER else None
    sizes = [os.path.getsize(name) for name in glob.glob(c.cold.dir + path.split(".")[0] + "*")]
    return (late, sizes) == ((412, [0, 0]) if TRIGGER else (None, [0])), f"the late upload gets {late}, and its segment's objects have the sizes {sizes}"


run(case)
