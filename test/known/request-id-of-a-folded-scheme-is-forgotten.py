#!/usr/bin/env python3
"""A request_id gets another answer once its scheme is folded.

Promise: the same `request_id` gets the same answer.
Steps: a request makes a scheme, and 1,200 more are made (the trigger; without it 100, too few for a fold). Its id is used for
another change. Control then loses its disks and is recovered, and the first request is repeated.
Expected: a 409 for the other change, and the first answer for the repeat.
Got: the other change makes a scheme, and the repeat is a 409.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags=SHORT + " --autopilot=false --lead 200ms --max-future 100ms")

    def split(meter: str, at: str, request_id: str = "") -> tuple[dict, tuple[int, dict]]:
        newest = max(p["id"] for p in c.get("/v1/partitions", meter=meter, from_=now() + 3600 * S)[1]["partitions"])
        request = {"request_id": request_id, "changes": [{"split": newest, "at": [at]}]}
        return request, call(c.r.url + "/v1/schemes", request)

    request, first = split("a03", "a03", "repeated")
    assert first[0] == 200 and split("j03", "j03", "reused")[1][0] == 200
    for i in range(1200 if TRIGGER else 100):
        assert soon(lambda at=f"a03{i:05}": split(at, at)[1][0] == 200, 10)
    time.sleep(20)
    reused = split("j04", "j04", "reused")[1]
    for n in c.control:
        n.wipe()
    for n in c.control:
        n.start()
    time.sleep(8)
    assert soon(lambda: c.cli("recover --control")[0] == 0, 30) and c.settle(60)
    again = call(c.r.url + "/v1/schemes", request)
    return reused[0] == 409 and again == first, f"a reused id gets {reused}; a request got {first}, and its repeat {again}"


run(case)
