#!/usr/bin/env python3
"""The promise (docs/modelling.md): store a register as read, since "differences and resets are worked out for you". A plug's register of the day rises
to 0.69 kWh and is reset at midnight. Each reset takes the day's energy back, so two days give 0 kWh. No break is counted, and there is no warning.

Cause: internal/storage/energy/rule.go takes any fall within slack, 1 by default, for negative energy, also a fall to exactly 0. That follows the
rule in docs/feeders.md, which does not say that it hides the resets of small registers.

Right: about 1.4 kWh, or at least a break for the reset. With TRIGGER=0, the register is not reset.
"""
from rig import S, TRIGGER, Cluster, now, run

VALUES = [round(i % 24 * 0.03, 2) for i in range(49)] if TRIGGER else [round(i * 0.03, 2) for i in range(49)]
STEP = 3600  # seconds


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
    return got > 1.3 or answer["breaks"] > 0, f"{got:g} kWh with {answer['breaks']} breaks, want about 1.4"


run(case)
