#!/usr/bin/env python3
"""The feed tells of a delete in two ranges that each cut a cold bucket, so a consumer keeps the erased summary.

A partition moves in the middle of a bucket. History is imported there, and the consumer rereads it as one summary. The meter is deleted
while one of the two groups restarts, so their ranges come in different answers. Neither has the whole row, which is what the
Go client's Range.Contains asks. With TRIGGER=0 none restarts.

Cause: noticeSet.addOwned cuts an erased range at the partitions' bounds, also within a cold bucket.
"""
from rig import *

BUCKET = 2 * S


def case() -> tuple[bool, str]:
    c = Cluster(stores=2, apart=True, flags=SHORT + " --replicas 1")
    c.load(1)
    old = next(p for p in c.partitions() if p["start"] == "")
    other = next(n for n in c.stores if n.name not in old["replicas"])
    code, out = c.cli(f"move {old['id']} --to {other.name}")
    assert code == 0, out
    assert soon(lambda: any(p["start"] == "" and p["id"] != old["id"] for p in c.partitions()), 15)
    moved = max(p["from"] for p in c.partitions() if p["start"] == "")
    start = moved // BUCKET * BUCKET
    assert moved > start + 1, "the move fell on a bucket's edge"
    c.load((start + 18 * S - now()) / S)
    position, held = now(), []

    def follow() -> None:
        nonlocal position, held
        for _ in range(40):
            time.sleep(0.2)
            answer = c.get("/v1/changes", meter="a", from_=position, span="1s")[1]
            if not answer.get("complete"):
                continue
            position = answer["to"]
            for r in answer["reread"]:
                say(r)
                held = [row for row in held if not r["from"] <= row["time"] < row["end"] <= r["to"]]
                if not r.get("erased"):
                    held += c.get("/v1/readings", meter="a", from_=r["from"], to=r["to"])[1]["rows"]
    code, out = c.cli("import -", stdin=f"r,meter=a voltage=231 {start + 1}\nr,meter=a voltage=232 {start + BUCKET - 1}\n")
    assert code == 0, out
    follow()
    assert len(held) == 1, held
    if TRIGGER:
        other.kill()
        threading.Timer(2.5, other.start).start()
    assert soon(lambda: call(c.r.url + "/v1/edits", {"request_id": "x", "kind": "delete", "meters": ["a"]})[0] == 200, 20)
    follow()
    assert c.get("/v1/readings", meter="a", from_=start, to=now())[1]["rows"] == []
    return not held, f"a read gives nothing, and the consumer holds {held}"


run(case)
