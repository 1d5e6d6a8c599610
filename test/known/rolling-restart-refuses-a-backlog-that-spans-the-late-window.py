#!/usr/bin/env python3
"""A rolling restart refuses writes, if a request has points on both sides of the edge of the late window.

Promise: "One failed node or a rolling restart refuses no write". Default settings. The fault is a planned restart.

1. Eight senders send requests with points that are an hour old, and points that are just over 15 minutes old. The backlog of a
   collector that was away for an hour has both.
2. Restart the four stores one at a time with SIGTERM, and wait for `settled` after each. Do that up to five times.
3. Some requests get a 503 with `unavailable`.

With TRIGGER=0 the younger points are 17 minutes old, so all are late.

Cause: the router takes a point for late at exactly the late window (internal/role/router/pass.go). The leader does so only below its
floor, which lags by up to 30 s. So one call has points of both kinds. If the lead moves between its two steps, the leader answers the late
ones as Unavailable in place of NotLeader (internal/role/store/late.go). The router then does not try the new leader.
"""
import collections, threading
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, routers=2)
    c.load(2)
    stop, codes, refusals = threading.Event(), collections.Counter(), []

    def send(via: Node) -> None:
        while not stop.wait(0.03):
            times = [now() - (9006 if TRIGGER else 10200) * S // 10, now() - 3600 * S]
            code, answer = c.send("".join(f"r,meter={m} voltage=1 {t}\n" for m in METERS[::4] for t in times), via)
            codes[code] += 1
            refusals.extend(r for r in answer.get("refused", []) if r["reason"] == "unavailable")

    senders = [threading.Thread(target=send, args=(c.routers[i % 2],)) for i in range(8)]
    for s in senders:
        s.start()
    try:
        time.sleep(3)
        assert set(codes) == {204}, codes
        for n in c.stores * 5:
            if not refusals:
                n.kill(signal.SIGTERM)
                n.start()
                assert c.settle(60), "the cluster did not settle"
                time.sleep(1)
    finally:
        stop.set()
        for s in senders:
            s.join()
    return not refusals, f"the answers were {dict(codes)}. " + (refusals[0]["detail"] if refusals else "")


run(case)
