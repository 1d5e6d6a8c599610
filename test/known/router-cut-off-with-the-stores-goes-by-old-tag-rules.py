#!/usr/bin/env python3
"""A tag becomes a field tag while a router and the stores are cut off from control. That router stores a phase under the wrong field.

With TRIGGER=0 nothing is cut.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, routers=2, flags="--ignore-tags host,phase")
    r1, r2 = c.routers
    assert c.write(r1)[1] == 204
    time.sleep(4)
    if TRIGGER:
        cut([r1, *c.stores], [r2, *c.control])
    time.sleep(5)
    code, out = c.cli("settings --ignore-tags host --field-tags phase --add-fields voltage_a,voltage_b", via=r2)
    assert code == 0, out
    time.sleep(10)
    refused, end = 0, time.time() + 30
    while time.time() < end:
        at = now() - 60 * S
        code, _ = c.send(f"r,meter=m,phase=a voltage=230 {at}\nr,meter=m,phase=b voltage=110 {at}\n", r1)
        if code:
            refused, end = refused + (code == 422), min(end, time.time() + 8)
        time.sleep(0.05)
    heal()
    assert c.settle(40)
    code, answer = c.get("/v1/readings", r2, meter="m", from_=0, to=now() - 30 * S)
    assert answer.get("complete") and answer["rows"], answer
    wrong = [row for row in answer["rows"] if row.get("voltage") is not None]
    return not wrong and not refused, f"{len(wrong)} of {len(answer['rows'])} readings are under the wrong field, and {refused} lines were refused for good. {wrong[:1]}"


run(case)
