#!/usr/bin/env python3
"""A program sends one bucket's points in two requests of an import. In between, the day goes cold and the stores restart.

The second point is refused as a `conflict` with the first, whose copy only the former leader had. With TRIGGER=0 no store restarts.
"""
from rig import *

DAY = 86400 * S


def case() -> tuple[bool, str]:
    c, day = Cluster(flags="--hot-retention 14d"), (now() - 10 * DAY) // DAY * DAY
    url = f"{c.r.url}/v1/edits/{call(c.r.url + '/v1/edits', {'request_id': 'x', 'kind': 'import'})[1]['edit']}"
    assert call(url + "/points?piece=1", f"r,meter=a00 load=1 {day + 60 * S}\n")[1]["accepted"] == 1
    assert c.cli("settings --hot-retention 7d --yes")[0] == 0
    assert soon(lambda: all("end" in row for row in c.read()[2].get("rows", [{}])), 90), "the day did not go cold"
    for n in c.stores * TRIGGER:
        n.kill(signal.SIGTERM)
        n.start()
        assert soon(lambda: call(n.url + "/ready")[0] == 200, 30) and c.settle(30)
    code, answer = call(url + "/points?piece=1", f"r,meter=a00 load=2 {day + 120 * S}\n")
    assert code == 200, answer
    code, answer = call(url + "/commit", {"piece": 1, "staged": answer["staged"], "last": True}, timeout=60)
    assert answer.get("done"), answer
    return c.read()[0] == 2, f"the cluster has {c.read()[0]} of 2 points. The commit got {code} {answer}"


run(case)
