#!/usr/bin/env python3
"""An upload that the bucket applies after the grace period puts erased values back, while the delete says `done`.

A gateway keeps the first upload of an imported segment, and the store sends it again. The meter is deleted, and the delete is `done`.
The gateway then passes its request on, and the object is in the bucket until the next sweep.
It hides the epochs of `cold-store`, and so stands for any other service.
The cold retention is 8 minutes, so that the grace period is 15 s and not 15 minutes. TRIGGER=0 has the gateway drop the request.
"""
from rig import *
from _disks import Front, iso


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    front, kept = Front(c), []

    def judge(method: str, path: str, body: bytes, send: Callable) -> tuple | None:
        if method == "PUT" and ".sum." in path and not kept:
            kept.append((path, send))
            return None
        answer = send()
        return answer and (answer[0], [h for h in answer[1] if h[0] != "X-Wattshed-Epoch"], answer[2])

    front.judge = judge
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 8m")
    with open(c.dir + "/history.csv", "w") as f:
        f.write(f"meter,time,voltage\na01,{iso(now() // S * S - 60 * S)},231.5\n")
    code, out = c.cli(["import", f.name])
    assert code == 0 and kept, out
    path, send = kept[0]
    code, out = c.cli(f"delete --meter a01 --to {iso(now() // (2 * S) * 2 * S - 30 * S)} --yes")
    assert code == 0, out

    def done() -> bool:
        return any(e["kind"] == "delete" and e["state"] == "done" for e in call(c.r.url + "/v1/edits")[1].get("edits", []))

    def in_bucket() -> bool:
        return call(f"http://{c.cold.ip}:7086{path}", method="HEAD")[0] == 200

    assert soon(done, 120) and not in_bucket()
    if TRIGGER:
        assert send()[0] == 200
    stays = in_bucket() and done()
    return not stays, f"the delete is done, health is {c.status().get('health')}, and {path} is {'' if stays else 'not '}in the bucket"


run(case)
