#!/usr/bin/env python3
"""While the cold store hangs, queries by label take all the stores' turns, and plain reads of hot data are refused.

Promise: "A hung cold store leaves hot reads".

1. Labels are imported, one meter's are shown, and points are written. All settings are the defaults, and nothing is cold.
2. The cold store is paused. After 10 s the stores know that it hangs.
3. For 30 s, READERS clients each ask for the last day of one feeder, with 2 s between queries. Those may fail.
4. One client asks for the last day of all meters, with no label. Each such read must be answered within 5 s.

Cause: internal/role/store/labels.go opens the labels without asking `tier.Hangs()`, and internal/role/query/roll.go fetches them so too.
The page holds a hot turn meanwhile, since only its time says whether it is cold (internal/role/query/open.go).
Reads of cold data do ask (internal/role/store/source.go), and have turns of their own.

TRIGGER=0 leaves the cold store running.
"""
import random, threading
from rig import *

READERS = int(os.environ.get("READERS", 120))


def case() -> tuple[bool, str]:
    c = Cluster()
    table = "meter,feeder\n" + "".join(f"{m},F{i % 10}\n" for i, m in enumerate(METERS))
    assert soon(lambda: call(c.r.url + "/v1/labels", table, headers={"Content-Type": "text/csv"})[0] == 200, 30)
    assert c.get("/v1/labels", meter=METERS[0])[0] == 200
    c.load(2)
    if TRIGGER:
        c.cold.pause()
    c.load(10)
    end = time.time() + 30

    def dashboard() -> None:
        time.sleep(2 * random.random())
        while time.time() < end:
            c.get("/v1/aggregate", label=f"feeder:F{random.randrange(10)}", from_=now() - 86400 * S, to=now())
            time.sleep(2)

    for _ in range(READERS):
        threading.Thread(target=dashboard, daemon=True).start()
    asked, failures = 0, []
    while time.time() < end:
        c.write()
        began = time.time()
        code, answer = c.get("/v1/aggregate", prefix="", from_=now() - 86400 * S, to=now())
        asked += 1
        if not answer.get("complete") or time.time() - began > 5:
            failures.append(f"{code} after {time.time() - began:.1f} s: {answer.get('message')}")
        time.sleep(0.5)
    return not failures, f"{len(failures)} of {asked} hot reads failed or took over 5 s" + "".join(f"; the first: {f}" for f in failures[:1])


run(case)
