#!/usr/bin/env python3
"""A gateway delivers an upload again after it has passed on the answer.

Steps: a reading is imported, and every upload is answered. Its meter is deleted, and the delete is `done`. The gateway then repeats the
upload of the imported segment (the trigger).
Expected: no object of that segment has any bytes.
"""
import glob
from rig import *
from _disks import Front, iso


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    front, uploads = Front(c), []

    def judge(method: str, path: str, body: bytes, send: Callable) -> tuple | None:
        if method == "PUT" and ".sum." in path:
            uploads.append((path, send))
        return send()

    def state() -> list[str]:
        return [e["state"] for e in c.get("/v1/edits")[1].get("edits", []) if e["kind"] == "delete"]

    front.judge = judge
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 3m")
    code, out = c.cli("import -", stdin=f"r,meter=a01 voltage=231.5 {now() - 60 * S}\n")
    assert code == 0 and uploads, out
    path, send = uploads[0]
    code, out = c.cli(f"delete --meter a01 --to {iso(now() // (2 * S) * 2 * S - 30 * S)} --yes")
    assert code == 0 and soon(lambda: state() == ["done"], 120), out
    answer = send()[0] if TRIGGER else None
    sizes = [os.path.getsize(name) for name in glob.glob(c.cold.dir + path.split(".")[0] + "*")]
    assert c.read(prefix="a01")[2]["rows"] == [], "the cluster's own reads show the meter"
    return not any(sizes), f"the repeat gets {answer}, the segment's objects have the sizes {sizes}, and the delete is {state()}"


run(case)
