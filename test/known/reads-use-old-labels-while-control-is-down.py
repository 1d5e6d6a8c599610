#!/usr/bin/env python3
"""While control is down, `latest`, `meters`, `silent` and `voltage` choose meters by the labels of the moment when it stopped.

Promise: those calls use the labels at the range's end, or now if that is earlier, and reads go on without control.

Steps:
1. Meters `a01` and `a02` are on feeder F1. The labels say that `a02` changes to F2 in a few seconds.
2. All of control is killed. With TRIGGER=0 it runs on. Both meters keep reporting.
3. Ten seconds after the change, feeder F2's latest readings and the outage table by feeder are read.

F2 has no meter, F1 has both, and the answers say `complete`. `readings` on the same router has `a02` on F2.
The short cold bucket only saves time, since label dates round up to a bucket.

Cause: "now" is the time in the router's last view, which stands still without control (internal/role/query/choice.go).
"""
import datetime, time

from rig import S, TRIGGER, Cluster, call, now, run, say, soon


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--cold-bucket 2s")
    meters = ["a01", "a02"]
    assert c.write(meters=meters)[0] == 2

    def label(rows: str) -> bool:
        return call(c.r.url + "/v1/labels", "meter,from,feeder\n" + rows, headers={"Content-Type": "text/csv"})[0] == 200

    assert soon(lambda: label("a01,,F1\na02,,F1\n"), 30)
    change = (now() // (2 * S) + 4) * 2 * S
    stamp = datetime.datetime.fromtimestamp(change // S, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    assert label(f"a02,{stamp},F2\n")
    time.sleep(2)
    if TRIGGER:
        for n in c.control:
            n.kill()
    assert now() < change - S
    while now() < change + 10 * S:
        stored = c.write(meters=meters)[0]
        time.sleep(0.5)
    assert stored == 2, "writes did not go on"
    say("readings on F2:", len(c.get("/v1/readings", label="feeder:F2", from_=change, to=now())[1].get("rows", [])))
    bad = []
    for path in ("/v1/latest", "/v1/meters"):
        code, answer = c.get(path, label="feeder:F2")
        if answer.get("complete") and [r["meter"] for r in answer["rows"]] != ["a02"]:
            bad.append(f"{path} of F2 is complete with {answer['rows']}.")
    code, answer = c.get("/v1/silent", prefix="a", by="feeder", since=now() - 5 * S)
    table = {r["labels"]["feeder"]: r["meters"] for r in answer.get("rows", [])}
    if answer.get("complete") and table != {"F1": 1, "F2": 1}:
        bad.append(f"/v1/silent counts {table}.")
    return not bad, " ".join(bad) or "the answers use the present labels, or refuse"


run(case)
