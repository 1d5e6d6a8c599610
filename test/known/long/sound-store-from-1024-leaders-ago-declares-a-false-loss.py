#!/usr/bin/env python3
"""A store is away for over 1,024 changes of leader, while its points go cold. It returns on its own disk, and a loss is declared.

A lineage forgets all but 1,024 leaderships, and salvage cannot compare cold points. With TRIGGER=0 there are 100 changes.
The cluster's folder is on a tmpfs, only to make the elections quick. It takes about 10 minutes.
"""
import re
from rig import *

CHANGES = 1030 if TRIGGER else 100


def churn(c: Cluster, group: int) -> None:
    """Restarts whichever store leads the group, until enough leaders have served a read."""
    logs = {n: open(n.dir + ".log") for n in c.stores[1:]}
    leaders: dict[int, Node] = {}
    served: set[int] = set()
    at, end = now() - S, time.time() + 3000
    while len(served) < CHANGES:
        assert time.time() < end, f"only {len(served)} changes of leader"
        if c.get("/v1/readings", meter="none", from_=at - 1, to=at)[0] != 200:
            continue
        for n, log in logs.items():
            leaders |= {int(term): n for term in re.findall(rf"msg=leading .* group={group} term=(\d+)", log.read())}
        served.add(max(leaders))
        leaders[max(leaders)].kill()
        leaders[max(leaders)].start()
        if len(served) % 100 == 0:
            say(len(served))


def case() -> tuple[bool, str]:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", DIR], check=True)
    c = Cluster(apart=True, flags="--partitions 1 --autopilot=false " + SHORT)
    s1 = c.stores[0]
    c.load(3)
    s1.kill()
    churn(c, c.partitions()[0]["group"])
    say(CHANGES, "changes of leader")
    assert soon(lambda: (rows := c.read()[2].get("rows")) and all("count" in row for row in rows), 40), "the points did not go cold"
    assert soon(lambda: c.read()[0] == len(c.acked), 10)
    s1.start()
    c.settle(20)
    time.sleep(8)
    whole = soon(lambda: c.read()[0] == len(c.acked), 30)
    answer, status = c.read()[2], c.status()
    count = sum(row.get("count", 1) for row in answer.get("rows", []))
    seen = f"a read has {count} of {len(c.acked)} acknowledged points, complete: {answer.get('complete')}, lost: {answer.get('lost')}; "
    return whole, seen + f"health {status.get('health')}, problems {[p['kind'] for p in status.get('problems', [])]}"


run(case)
