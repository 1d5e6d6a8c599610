#!/usr/bin/env python3
"""A Prometheus listing of meters that reaches its `limit` skips the meters of a known loss, and does not name the loss.

Promise: `warnings` names known losses; meters come in id order; a read of a known loss says so.
Trigger: a disaster, on default settings. The three stores come back on empty disks, and the groups are recovered. All meters but the
first ten write again. `/api/v1/label/meter/values` and `/api/v1/series` are asked with limit=20. With TRIGGER=0 there is no limit.
Expected: each answer that lacks the first ten meters names the loss, or fails.
Got: both begin at the eleventh meter, and warn only that they are truncated.
Cause: a loss is told only after an answer's last row (internal/role/query/answer.go), and the listing stops before that
(internal/server/promql/census.go).
"""
import time, urllib.parse

from rig import METERS, TRIGGER, Cluster, call, run, soon


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    start = time.time() - 60
    assert c.write()[1] == 204
    time.sleep(4)
    for n in c.stores:
        n.wipe()
    for n in c.stores:
        n.start()
    groups = ",".join(sorted({str(p["group"]) for p in c.partitions()}))
    assert soon(lambda: c.cli(f"recover --group {groups}")[0] == 0, 40), "the groups were not recovered"
    assert soon(lambda: c.read()[2].get("lost"), 60), "no loss was declared"
    assert soon(lambda: c.write(meters=METERS[10:])[1] == 204, 30)
    held, seen = True, []
    for path in "label/meter/values", "series":
        query = urllib.parse.urlencode({"match[]": "voltage", "start": start, "end": time.time(), **({"limit": 20} if TRIGGER else {})})
        code, answer = call(f"{c.r.url}/api/v1/{path}?{query}")
        warnings = " ".join(answer.get("warnings", []))
        held &= code != 200 and TRIGGER or any(word in warnings for word in ("missing", "lost", "loss"))
        seen.append(f"{path} is a {code} that begins at {answer.get('data', [])[:1]}, and warns {warnings[:150]!r}")
    return held, "; ".join(seen)


run(case)
