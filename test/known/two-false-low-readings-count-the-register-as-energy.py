#!/usr/bin/env python3
"""A register sends two false readings in a row that are low, but not 0. They pass for a new meter, so its return counts as energy.

With TRIGGER=0 they are 0.
"""
from rig import S, TRIGGER, Cluster, now, run

VALUES = [20, 20.1, 0.1, 0.1, 20.4, 20.5] if TRIGGER else [20, 20.1, 0, 0, 20.4, 20.5]
STEP = 900  # seconds


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh")
    code, out = c.cli("settings --field-kind kwh=register")
    assert code == 0, out
    start = (now() // S // 86400 - 5) * 86400
    status, answer = c.send("".join(f"r,meter=a kwh={v} {(start + i * STEP) * S}\n" for i, v in enumerate(VALUES)))
    assert status == 204, answer
    status, answer = c.get("/v1/energy", meter="a", field="kwh", hold="1h", from_=start * S, to=(start + 4 * 86400) * S)
    assert status == 200, answer
    got = sum(r["value"] for r in answer["rows"])
    return 0 < got <= 0.5 + 1e-9, f"{got:g} kWh with {answer['breaks']} breaks, want at most 0.5"


run(case)
