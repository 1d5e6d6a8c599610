#!/usr/bin/env python3
"""One store fails, and a request that has a conflicting line gets a 503 in place of its 422.

docs/promises.md: "With default settings, one failed node or a rolling restart refuses no write". The first value was acknowledged long before.
The router's call to the paused leader goes unanswered, and the new leader's `conflict` is then reported as `unavailable`.
TRIGGER=0 sends the same value again.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=4, flags="--autopilot=false")
    at = now()
    assert c.write(at=at)[1] == 204
    c.load(4)
    c.by(c.get("/v1/partitions", meter="a00")[1]["partitions"][-1]["leader"]).pause()
    code, answer = c.send(f"r,meter=a00 voltage={1 + TRIGGER} {at}\nr,meter=a00 voltage=1 {now()}\n")
    return code in (204, 422), f"the request got {code} {answer.get('refused')}"


run(case)
