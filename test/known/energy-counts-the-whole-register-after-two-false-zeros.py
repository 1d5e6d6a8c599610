#!/usr/bin/env python3
"""The promise (docs/feeders.md): "a false zero or a new meter adds nothing". A gateway that restarts sends 0 for two readings, and then the register
goes on. The answer is 20.6 kWh.

Cause: internal/storage/energy/rule.go looks back only one reading past an implausible step. The step from 0 to 0 is sound, so the return counts as
a rise whenever the register is below slack + rate x hours. That follows the manual's rule, but not its conclusion.

Right: at most the 0.5 kWh that the register rose. With TRIGGER=0, the zero comes once.
"""
from rig import S, TRIGGER, Cluster, now, run

VALUES = [20, 20.1, 0, 0, 20.4, 20.5] if TRIGGER else [20, 20.1, 0, 20.3, 20.4, 20.5]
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
