#!/usr/bin/env python3
"""The promise: one token gets at most three quarters of a router's memory for queries, which is 544 MiB in all. Then comes a 503.

Default settings, with credentials. 10,000 meters have 8 labels of 128 bytes, which is at the limits. One read token opens up to
250 calls of GET /v1/labels?prefix=, four at a time. Each client reads 200 kB a second, far above the 12 kB that the manual asks for.

Expected: the router refuses or delays some, and stays near its budget.
Got: each call holds about 20 MB until its answer is sent. Nothing bounds their number. This script kills the router at 2,500 MB.

Cause: the route is outside the budget for queries, and outside `wattshed queries` (internal/server/daemon/node.go). It builds
the whole answer in memory (internal/server/api/labels.go). A page is bounded by rows and not by bytes
(internal/role/labelling/listing.go).

TRIGGER=0: the clients read at full speed.
"""
from _guards import *

CAP = 2500


def case() -> tuple[bool, str]:
    c = Secure()
    rows = "meter," + ",".join(f"label{k}" for k in range(8)) + "\n"
    rows += "".join(f"m{i:05}," + ",".join((f"{k}-{i}-" * 40)[:128] for k in range(8)) + "\n" for i in range(10_000))
    assert soon(lambda: c.ask("/v1/labels", rows)[0] == 200, 30)
    token = c.cli("token create analyst --scope read")[1]
    watch, codes, end = Watch(c.nodes, CAP), [], time.time() + 50

    def read(answer: http.client.HTTPResponse) -> None:
        try:
            while answer.read(20_000):
                time.sleep(0.1 if TRIGGER else 0)
        except (OSError, http.client.HTTPException):
            pass

    def begin(_: int) -> None:
        while len(codes) < 250 and time.time() < end and not watch.killed:
            try:
                conn = c.connect()
                conn.request("GET", "/v1/labels?prefix=", headers={"Authorization": "Token " + token})
                answer = conn.getresponse()
            except (OSError, http.client.HTTPException):
                continue
            codes.append(answer.status)
            threading.Thread(target=read, args=(answer,), daemon=True).start()

    at_once(4, begin)
    assert 200 in codes, "no listing was answered"
    return not watch.killed, f"{codes.count(200)} of {len(codes)} calls were taken; peak MB {watch.peak}; killed at {CAP} MB: {watch.killed}"


run(case)
