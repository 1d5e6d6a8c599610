#!/usr/bin/env python3
"""Net registers with a modulus run slowly backwards through 0, each at another place in a cold bucket. Some count the whole modulus.

With TRIGGER=0 the time is hot.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), (now() // S // 86400 - (40 if TRIGGER else 2)) * 86400
    assert c.cli("settings --field-kind kwh=register:modulus=100000")[0] == 0
    lines = "".join(f"r,meter=a{m} kwh={(0.002 + 0.01 * (m - i)) % 100000:.3f} {start + 15 * i}\n" for m in range(10, 30) for i in range(61))
    assert c.cli("import - --precision s", stdin=lines)[0] == 0
    rows = c.get("/v1/energy", prefix="a", by="meter", field="kwh", from_=start * S, to=(start + 3600) * S)[1]["rows"]
    assert len(rows) == 20
    wrong = [r for r in rows if abs(r["value"] + 0.6) > 0.1]
    return not wrong, f"each should have -0.6 kWh, and {len(wrong)} of 20 do not: {wrong[:1]}"


run(case)
