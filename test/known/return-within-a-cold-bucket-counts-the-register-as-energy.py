#!/usr/bin/env python3
"""A register sends false low readings, and returns in the middle of a later cold bucket. That bucket counts the return as energy.

With TRIGGER=0 the time is hot.
"""
from rig import *

VALUES = [2, 2.01, 2.02, 0.1, 0.1, 0.1, 0.1, 0.1, 2.08, 2.09]


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), (now() // S // 86400 - (40 if TRIGGER else 2)) * 86400
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.cli("import - --precision s", stdin="".join(f"r,meter=a kwh={v} {start + 60 * i}\n" for i, v in enumerate(VALUES)))[0] == 0
    got = sum(r["value"] for r in c.get("/v1/energy", meter="a", field="kwh", from_=start * S, to=(start + 3600) * S)[1]["rows"])
    return got < 0.1, f"{got:g} kWh, want 0.09"


run(case)
