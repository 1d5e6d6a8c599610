#!/usr/bin/env python3
"""As a leader fails, a router that has had no answer from it gets `unavailable` for a conflicting line, so the request gets a 503.

One router stores a value. The group's leader is paused, unless TRIGGER=0. Another router's first request has a second value for that point.

Cause: nothing shows that the first attempt did not go to an earlier leader, which lacked the first value (internal/role/store/conflict_causes.go).
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, apart=True, flags="--autopilot=false")
    r1, r2 = c.routers
    leader, at = c.by(c.get("/v1/partitions", meter="a00")[1]["partitions"][0]["leader"]), now()
    assert c.send(f"r,meter=a00 voltage=1 {at}\n", r1)[0] == 204
    time.sleep(1)
    if TRIGGER:
        leader.pause()
    code, answer = c.send("".join(f"r,meter=a00 voltage=2 {at - i}\n" for i in range(10)), r2)
    seen = code, answer.get("accepted"), [r["reason"] for r in answer.get("refused", [])]
    return seen == (422, 9, ["conflict"]), f"status, accepted lines and reasons: {seen}"


run(case)
