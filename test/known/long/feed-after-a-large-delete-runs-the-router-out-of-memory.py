#!/usr/bin/env python3
"""The promise: a delete may name 130,000 meters, and all queries of a router have 544 MiB. The next one gets a 503.

The late window is 4 s, only so that the feed need not wait 16 minutes. 130,000 meters have one point each. One delete names them all,
which is within its limit. 80 clients at once then ask /v1/changes for the time of that delete.

Expected: each gets its answer or a 503, and the router stays near its budget.
Got: each query takes about 60 MB that no budget counts. This script kills the router at 2,500 MB.

Cause: a group's first page has a notice for each erased meter, whatever the size that was allowed for the page
(internal/role/query/changes.go). The router copies all of them (open.go) and spells them into one buffer
(internal/server/api/read_changes.go), and reserves nothing for either.

TRIGGER=0: there is no delete, so each answer has the 130,000 points in the place of the 130,000 notices.
"""
from _guards import *
from collections import Counter

CAP = 2500


def case() -> tuple[bool, str]:
    ids = [f"{'abcdefghij'[i % 10]}{i:011}" for i in range(130_000)]
    c = Cluster(flags="--late-window 4s")
    began = now() // S * S - S
    assert soon(lambda: c.write(meters=ids, at=began)[1] == 204, 30)
    if TRIGGER:
        assert soon(lambda: call(c.r.url + "/v1/edits", {"request_id": "x", "kind": "delete", "meters": ids}, timeout=60)[0] == 200, 30)
    path = f"/v1/changes?prefix=&precision=ns&from={began}&to={now() + 5 * S}"
    assert soon(lambda: drain(c.r, path)[0] == 200, 60), "the feed did not reach the delete"
    watch = Watch(c.nodes, CAP)
    answers = at_once(80, lambda _: drain(c.r, path)[0])
    return not watch.killed, f"answers {dict(Counter(answers))}; peak MB {watch.peak}; killed at {CAP} MB: {watch.killed}"


run(case)
