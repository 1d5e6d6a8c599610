#!/usr/bin/env python3
"""An upload that the bucket applies after a delete is `done` must not put erased values back.

A gateway keeps the first upload of an imported segment, and the store sends it again. The meter is deleted, and the delete is `done`.
The gateway then passes its request on, which gets a 412, since an empty object has the name.
With TRIGGER=0 the gateway keeps nothing, and no bytes may be left, nor a flag that would keep the name taken for good.
"""
import glob
from rig import *
from _disks import Front, iso


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    front, kept = Front(c), []

    def judge(method: str, path: str, body: bytes, send: Callable) -> tuple | None:
        if method == "PUT" and ".sum." in path and not kept:
            kept.append((path, send))
            if TRIGGER:
                return None
        return send()

    front.judge = judge
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 3m")
    with open(c.dir + "/history.csv", "w") as f:
        f.write(f"meter,time,voltage\na01,{iso(now() // S * S - 60 * S)},231.5\n")
    code, out = c.cli(["import", f.name])
    assert code == 0 and kept, out
    path, send = kept[0]
    code, out = c.cli(f"delete --meter a01 --to {iso(now() // (2 * S) * 2 * S - 30 * S)} --yes")
    assert code == 0, out

    def done() -> bool:
        return any(e["kind"] == "delete" and e["state"] == "done" for e in call(c.r.url + "/v1/edits")[1].get("edits", []))

    assert soon(done, 120)
    late = send()[0] if TRIGGER else None
    sizes = {os.path.basename(name): os.path.getsize(name) for name in glob.glob(c.cold.dir + path.split(".")[0] + "*")}
    held = late == 412 and sizes and not any(sizes.values()) if TRIGGER else not any(size or name.endswith(".late") for name, size in sizes.items())
    return bool(held) and c.status().get("health") == "ok", f"the late upload gets {late}, and the segment's objects have the sizes {sizes}"


run(case)
