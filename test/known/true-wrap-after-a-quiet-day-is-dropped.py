#!/usr/bin/env python3
"""A shop's register, read daily, wraps on a Monday after a quiet Sunday. Monday's 240 kWh are in no answer, hot or cold.
Monday's own answer has no break, no `unplaced` and no `estimated`, since the break is counted at Tuesday's 00:00.

Promise: D13, and `modulus`. docs/feeders.md states the new rule, so the drop is a documented cost, but it is a regression: c330190e holds.
Cause: energy/rule.go, judge (7dc19f8c) compares a wide wrap with the one step before it. TRIGGER=0 has a busy Sunday.
"""
from rig import *

D = 86400 * S


def case() -> tuple[bool, str]:
    c, wrong = Cluster(flags="--fields kwh"), []
    assert c.cli("settings --field-kind kwh=register:modulus=100000")[0] == 0
    time.sleep(2)
    uses = [240, 40 if TRIGGER else 240, 240, 240]
    for tier, age in ("hot", 6), ("cold", 40):
        t = (now() // D - age) * D
        code, out = c.cli("import -", stdin="".join(f"r,meter={tier} kwh={(99900 - sum(uses[:2]) + sum(uses[:i])) % 100000} {t + i * D}\n" for i in range(5)))
        assert code == 0, out
        for a, b in (0, 4), (2, 3):
            answer = c.get("/v1/energy", meter=tier, field="kwh", from_=t + a * D, to=t + b * D)[1]
            got = sum(r["value"] for r in answer["rows"]) + answer["unplaced"]
            if abs(got - sum(uses[a:b])) > 1e-6:
                wrong.append(f"{tier} days {a} to {b}: {got} for {sum(uses[a:b])}, breaks {answer['breaks']}, estimated {answer.get('estimated')}")
    return not wrong, "; ".join(wrong) or "all ranges are right"


run(case)
