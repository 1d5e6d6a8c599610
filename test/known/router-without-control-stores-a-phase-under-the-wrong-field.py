#!/usr/bin/env python3
"""A tag becomes a field tag while a router is down. It starts while control is away, and stores by the old rule. Values are lost.

Promise: a setting holds on every router in 2 s; series never merge unasked; a router that is unsure asks for a retry.
Steps, with --ignore-tags host,phase, 3 members of control, 3 stores and 2 routers:
1. r1 stops. `wattshed settings --ignore-tags host --field-tags phase --add-fields voltage_a,voltage_b` succeeds through r2.
2. 10 s later control stops, and r1 starts. (TRIGGER=0: control stays up.)
3. For 8 s from its first answer, a collector sends r1 pairs of lines with phase=a and phase=b, stamped a minute ago.
Expected: each pair is stored as voltage_a and voltage_b, or gets a 503.
Got: in the first 1.5 s, phase a is stored as `voltage`, and phase b gets a 422 `conflict`. The stores had the new settings all along.
Cause: if control does not answer, a router goes on by the view on its disk (internal/role/router/series.go), and asks the stores
only after three pulses (internal/replication/member/pledges.go). A leader checks a call's partitions and fields, but not its rules.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, routers=2, flags="--ignore-tags host,phase")
    r1, r2 = c.routers
    assert c.write(r1)[1] == 204
    time.sleep(4)
    r1.kill()
    time.sleep(5)
    code, out = c.cli("settings --ignore-tags host --field-tags phase --add-fields voltage_a,voltage_b", via=r2)
    assert code == 0, out
    time.sleep(10)
    for n in c.control if TRIGGER else []:
        n.kill()
    time.sleep(4)
    r1.start()
    refused, end = 0, time.time() + 30
    while time.time() < end:
        at = now() - 60 * S
        code, _ = c.send(f"r,meter=m,phase=a voltage=230 {at}\nr,meter=m,phase=b voltage=110 {at}\n", r1)
        if code:
            refused, end = refused + (code == 422), min(end, time.time() + 8)
        time.sleep(0.05)
    code, answer = c.get("/v1/readings", r2, meter="m", from_=0, to=now() - 30 * S)
    assert answer.get("complete") and answer["rows"], answer
    wrong = [row for row in answer["rows"] if row.get("voltage") is not None]
    return not wrong and not refused, f"{len(wrong)} of {len(answer['rows'])} readings are under the wrong field, and {refused} lines were refused for good. {wrong[:1]}"


run(case)
