#!/usr/bin/env python3
"""Meters move to another group, which then dies. The energy of a register on an earlier day, which that group never held, waits for it.

With TRIGGER=0 the group stays up.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, hour = Cluster(apart=True, flags="--fields kwh --replicas 1"), 3600 * S
    assert c.cli("settings --field-kind kwh=register --autopilot=false")[0] == 0
    start = now() - 72 * hour
    assert c.send("".join(f"r,meter=a01 kwh={5000 + i} {start + i * 60 * S}\n" for i in range(3000)))[0] == 204
    own = c.partitions()[0]
    other = next(p for p in c.partitions() if p["replicas"] != own["replicas"])
    code, answer = call(c.r.url + "/v1/schemes", {"request_id": "move", "changes": [{"move": own["id"], "to": other["replicas"][0]}]})
    assert code == 200, answer
    time.sleep(6)
    if TRIGGER:
        c.by(other["replicas"][0]).kill()
    time.sleep(5)
    began = time.time()
    code, answer = c.get("/v1/energy", prefix="a01", field="kwh", from_=start + 2 * hour, to=start + 26 * hour)
    took = time.time() - began
    return code == 200 and took < 2, f"{code} after {took:.1f} s: {answer}"


run(case)
