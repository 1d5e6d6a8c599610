#!/usr/bin/env python3
"""As a leader fails, a conflicting line is answered `unavailable`, so its whole request gets a 503 in place of a 422.

Promise: one failed or paused node refuses no write.
Steps: with default settings, store a value through one router. Pause the leader of its group (the trigger). Through a second
router, send another value for that point, with nine new points. Do that three times.
Expected: 422, with the one line as `conflict`. Got: 503, with that line as `unavailable`.
Cause: internal/role/store/rivals.go. A retry may call a line a conflict only if its rival is older than the router's last answer.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, seen = Cluster(routers=2, apart=True, flags="--autopilot=false"), []
    r1, r2 = c.routers
    for _ in range(3):
        assert c.write(via=r2)[1] == 204
        leader, at = c.by(c.get("/v1/partitions", meter="a00")[1]["partitions"][0]["leader"]), now()
        assert c.send(f"r,meter=a00 voltage=1 {at}\n", r1)[0] == 204
        if TRIGGER:
            leader.pause()
        code, answer = c.send("".join(f"r,meter=a00 voltage=2 {at - i}\n" for i in range(10)), r2)
        seen.append((code, answer.get("accepted"), [r["reason"] for r in answer.get("refused", [])]))
        leader.resume()
        time.sleep(3)
        assert c.settle(60)
    return all(s == (422, 9, ["conflict"]) for s in seen), f"status, accepted lines and reasons: {seen}"


run(case)
